# KB120: long writes in transactions were never refused for overload

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** One client kept 300 unindexed updates in flight, each in a transaction, and a quiet client waited 20 s.

**Cause.** Only plain writes asked whether the pool was overloaded before they joined its queue.

**Fix.** A transaction's statement asks too. Its refusal aborts the transaction, as a transient error.

**Test.** `tests/e2e/test_transaction_life.py`: `test_its_long_writes_are_refused_for_overload`.

**Cost.** None.
