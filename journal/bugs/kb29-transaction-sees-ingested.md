# KB29: a transaction saw tables that a later job ingested

**Found by.** Independent, model-run checks of the jobs and of the core.

**How it showed.** After it wrote to a collection that was newer than its snapshot, counts by index were too high, and a `find` reported
corruption.

**Cause.** Its branch read that collection's prefixes through the old snapshot, trusting them to be empty. Ingested tables have no sequence
number, so every snapshot sees them.

**Fix.** The branch gives such a collection prefixes beyond those of any store.

**Test.** `tests/e2e/test_transaction_isolation.py`: `test_a_later_collection_holds_only_its_own_writes`.

**Cost.** None.
