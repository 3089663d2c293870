# KB1294: an `updateMany` of half the stated size was refused

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Updates of about 110 MiB of documents got error 257, with images or with many small fields. Release 0.5.2 ran them.

**Cause.** The limit of 192 MiB also counted the description of each change, and the image before it.

**Fix.** For an update it counts the documents. With their details they may take three times as much. Apply no longer keeps a piece that is mostly details.

**Test.** `test_a_statement_of_105_mib_runs_with_images`.

## The memory that this took

The leader kept each edit's details until the commit, though it needs them only until their piece is logged. It now frees them there, and the patch too.

| An update of 190 MB of documents | Peak before | Peak after |
|---|--:|--:|
| One field | 797 MiB | 852 MiB |
| One field, with images | 1,066 MiB | 947 MiB |
| 430 fields in each | 1,066 MiB | 1,002 MiB |
| 430 fields in each, with images | 1,378 MiB | 1,126 MiB |

Each is one run on a loaded machine, of a lone member that had 60 to 90 MiB before. So the largest adds about 1 GiB again. `EditTest.ASentEditKeepsItsSizesAndFreesItsDetails` shows that
they are freed. No test measures the peak, which takes a gigabyte to show.
