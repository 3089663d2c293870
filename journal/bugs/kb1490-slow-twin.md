# KB1490: PyMongo's twin writes were both acknowledged while one ran, if they came over 2 s apart

**Found by** a model-run test of the fix for KB121. Release 0.6.0 has it too.

**How it showed.** A new session gathered two equal `$inc`. The first waited 3 s for a paused follower, and the second got a connection of the full pool after 2.5 s. Both succeeded, and one ran.

**Cause.** A repeat was doubted only within 2 s of the first attempt's arrival. But a twin waits for a connection, and nothing bounds that wait until the first is answered.

**Fix.** While its connection is open, the first attempt is doubted until 2 s after its reply, which gives the pool a connection. A request that is the first after a login counts from when its connection opened, since a login can take seconds.

**Test.** `test_and_a_twin_that_comes_seconds_later`, in `test_shared_numbers.py`, failed in both forms before the fix. The tester's script and KB1292's pass.

**Cost.** A true retry gets an error if its first attempt still runs and the member has not seen that connection close. That is a part of [KB1492](kb1492-retry-after-empty-transaction.md).

**What remains** is a part of KB121. A twin whose TCP connection takes over 2 s to open sends exactly what a retry after a silence sends.
