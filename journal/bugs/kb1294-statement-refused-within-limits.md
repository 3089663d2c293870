# KB1294: an `updateMany` of half the stated size was refused

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Updates of about 110 MiB of documents got error 257, with images or with many small fields. Release 0.5.2 ran them.

**Cause.** The limit of 192 MiB also counted the description of each change, and the image before it.

**Fix.** For an update it counts the documents. With their details they may take three times as much. Apply no longer keeps a piece that is mostly details.

**Test.** `test_a_statement_of_105_mib_runs_with_images`.

**Cost.** The leader of the largest such statement holds its details too, up to 384 MiB more.
