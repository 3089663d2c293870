# KB1611: ids that neighbours had shared made a migration in place too large

**Found by** a model-run test of the fix for [KB1313](kb1313-new-copy-outgrew-the-disk.md), which missed it.

**How it showed.** 400,000 invoices with ids like `FIRM/ACCOUNT/NUMBER` and five indexes of few values grew from 71 to 431 MiB. A member with 300 MiB free gave up its old copy, stopped at 89% and served no reads.

**Cause.** The measure allowed 4 more bytes of id for each entry. In format 1 the entries of one key are in order of `_id`, and share nearly all of such an id. In format 2 they are in order of the cluster key, and share none.

**Fix.** Each entry counts its whole document key. Counting only what an id shares with its predecessor was rejected: compression also finds shared parts that are no prefix, and a release cannot be undone.

**Test.** `InPlaceTest.TheGrowthCoversIdsThatNeighboursNoLongerShare`.

**Cost.** With long random ids, which never compressed, a migration asks for more room than it takes: up to the id's length for each entry.

**Later.** The sample no longer counts whole ids: see [KB1707](kb1707-sample-counted-ids-twice.md).
