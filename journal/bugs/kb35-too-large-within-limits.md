# KB35: a transaction far within its limits failed as too large

**Found by.** An independent, model-run check of the write path.

**How it showed.** 2,000 updates of one document of 150 KB failed with 257.

**Cause.** Every version counted toward the 128 MiB, since the branch keeps them all.

**Fix.** Only the last versions count. Once the replaced ones pass 32 MiB, the branch is made again without them.

**Test.** `tests/e2e/test_transaction_isolation.py`: `test_only_the_last_version_of_a_document_counts_toward_the_limit`.

**Cost.** Such a transaction now and then writes its branch again.
