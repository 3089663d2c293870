# KB120: long writes in transactions were never refused for overload

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** One client kept 300 unindexed updates in flight, each in a transaction, and a quiet client waited 20 s.

**Cause.** Only plain writes asked whether the pool was overloaded before they joined its queue.

**Fix.** A transaction's statement asks too. Its refusal aborts the transaction, as a transient error.

That left a wait of 6 s: a pool always admits 128 requests, however long each takes, and ran them in order of arrival. Refusing sooner would
have refused ordinary bursts. Clients now take turns in each pool, for reads too (`src/runtime/fair_queue.h`), so one waits for a thread to
come free and not for another's queue.

**Test.** `tests/e2e/test_fair_shares.py`: `test_a_long_request_does_not_wait_for_anothers_queue`.
`tests/e2e/test_transaction_life.py`: `test_its_long_writes_are_refused_for_overload`.

**Cost.** A lock and a few allocations for each request that leaves its network thread. Requests that are running are not preempted.

The wait was then gone, but beside the same flood 9 of 75 writes of the quiet client were refused, after the driver's retries. That was the fault of
[KB21](kb21-a-stall-refuses-the-quiet-client.md). With its fix none of 75 was, and the longest took 0.45 s, against 0.03 s alone.
