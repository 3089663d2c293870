# `findDuplicates` ignored `atPosition`

**Found by** a model-run review. The manual says that any read can pass the position of a pinned snapshot.

**Cause.** The search took the store's current snapshot, and not the request's.

**Fix.** It reads the request's.

**Test.** `test_the_search_for_duplicates_reads_the_pinned_snapshot`.
