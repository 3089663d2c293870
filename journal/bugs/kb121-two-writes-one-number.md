# KB121: of two writes sent at once in one session, one was acknowledged and never ran

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** With `Promise.all` on one Node.js session, outside a transaction, 46 to 49 of 50 acknowledged inserts were missing.

**Cause.** That driver gives both commands the same `txnNumber`, and a stored result was matched by session and number alone.

**Fix.** The record of a result holds a checksum of the whole request. A write that does not match fails with 117. Independent, model-run
checks found `let`, and then `ordered` and the projection, left out. So was the hint. And each record covered only its own statements, so
a batch that began with another's statements was told that they had run. The checksum now covers the statements that begin in the first
24 MiB, and each record's own beyond that: a driver may cut a batch that fills a message differently when it retries.

**Why identical writes stay.** Take two runs. In one, a program sends the same write twice at once, on connections A and B, with one number.
In the other it sends one write on A, the network drops A's reply and the driver's closing of A, and the driver retries on B. The member
receives the same bytes in the same order in both: request ids and connections differ between the two messages in either run, and A
looks open in both. It must run the write twice in the first and once in the second, so no server is right in both. A gap in the session's
numbers does not help: the driver leaves one in the first run, but also whenever a write fails before it is sent. Failing the second
message with 117 would turn a true retry into a false refusal. MongoDB's rule is that a session runs one operation at a time.

**Test.** `tests/e2e/test_driver_habits.py`: `test_another_write_with_the_same_number_is_not_taken_for_a_retry` and the two after it.
In `tests/known/`, `test_each_of_two_equal_writes_runs_or_fails` shows what remains.

**Cost.** A checksum of every retryable write. Session records of version 2, four bytes longer, once the set version is 6; until then the
fault remains. Records of version 1 are still read, and match any write.

**What else was weighed.** Running the second write under another key would serve both, but would run a true retry twice if its program had
changed a document in between.

## Equal writes

They now fail too, as [the design note](../design/equal-writes.md) explains. The tests are in `test_shared_numbers.py`.

## Across leaders, and with no skip

**Found by** an independent, model-run check of 0.6.0, which lost 40 of 682 pairs under faults. Measuring the fix found a worse case: of five equal first writes of a new asynchronous PyMongo session, five were acknowledged and one ran, with no fault.

**Fix.** [The log now holds a skip](../design/logged-skips.md), and PyMongo's repeats are doubted without one. That note has the figures and what remains.

**Test.** `test_each_of_two_equal_writes_runs_or_fails_across_a_change_of_leader` and `test_so_does_each_of_a_new_sessions_first_writes_which_skip_no_number`, in `test_shared_numbers.py`.
The test of a retry after a close sent exactly the bytes of this bug. It now repeats the number after the skip, and its old bytes must fail. `tests/known/test_node_driver.py` shows the remainder.

**Cost.** Some true retries get an error. Each numbered write of these drivers reads its session's record once more.
