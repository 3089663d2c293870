# KB570: equal writes in one asynchronous PyMongo session counted once

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** `asyncio.gather` ran five equal `find_one_and_update` calls with `$inc` in one session, outside a transaction. They returned 1, 2, 2, 2 and 2.
It was the same under `session.bind()`.

**Cause.** The driver raises the session's `txnNumber` before it waits for a connection, and reads it afterwards. So the writes share a number, and look like one write and its retries.
PyMongo's manual forbids using a session concurrently.

**Fix.** None is possible, for [the reason given for KB121](kb121-two-writes-one-number.md). The manual now names this driver too.

**Test.** `test_each_of_equal_writes_that_overlap_in_a_session_runs_or_fails`, in `tests/known/test_drivers.py`.

**Cost.** None.

## Fixed after all

See [the design note](../design/equal-writes.md). The test is now in `test_shared_numbers.py`.
