# KB1492: an asynchronous driver's true retry can be refused

**Found by** a model-run test of the fix for KB121, which caused it. It is open, and breaks the promise that a retry gets its first reply.

**How it showed.** In a session of asynchronous PyMongo, a `with_transaction` that sent nothing used a number. The reply to the next write was lost, and its retry got error 117. The write had run once.

**Cause.** [A logged skip](../design/logged-skips.md) makes every leader refuse a repeat of that number. An empty transaction, a write that fails before it is sent and, by reading, an hour without writes all leave the same gap as two writes that overlap.

**Why no server can fix it.** In one run, a program gathers two equal writes, which skip 1 and both take 2. The first is answered, and the pool closes its connection before the second arrives on another.
In the other run, an empty transaction takes 1 and a write takes 2. Its reply is lost after the member has sent it, the driver closes the connection, and the retry arrives on another.
The member gets the same bytes and the same close in both. The first reply is a lost write in the first run, and the only right answer in the second.

**Why the fix stays.** The error is honest and nothing runs twice, while the old behaviour lost acknowledged writes in silence. The design note has both rates.

**Test.** `test_a_retry_after_an_empty_transaction_gets_its_reply`, in `tests/known/test_node_driver.py`, sends the bytes and makes the assertion that the test of a retry after a close had in 0.6.0.
