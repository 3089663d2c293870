# KB591: under a limit, a verdict counted keys as documents

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** For 4,000 documents of 20 keys at 2,000 documents a second, the scan took 2 s and the verdict 40 s.

**Cause.** Each key had the weight of a document.

**Fix.** A document's keys in all unique indexes of the job weigh as one document, for the limit and for `percent`. That verdict now takes 2 s. The merge's exact count is
gone after a restart, so a sample gives the keys of a document. If documents differ much, the pace is only approximate.

**Test.** `DuplicatesTest.AVerdictsLimitCountsDocumentsAndNotTheirKeys`.

**Cost.** A verdict under a limit first reads a few hundred documents for each index over arrays.
