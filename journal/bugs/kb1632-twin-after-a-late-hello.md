# KB1632: twin writes were both acknowledged if the second's handshake was late

**Found by** a model-run tester of this release's fixes. [KB1594's fix](kb1594-retry-on-a-spare-connection.md) caused it.

**How it showed.** Two equal `$inc` overlapped in a new session of asynchronous PyMongo. The second's connection got the reply to its `hello` 2.5 s late. Both succeeded, and one ran.

**Cause.** A connection that was silent for 2 s after its handshake passed for a pool's spare one, whose first request may be a true retry.

**Fix.** The two send the same bytes at the same times, so one must lose. An error is better than a silent loss. A connection now counts as spare only after 25 s, since a driver
gives up a handshake after 20 s by default.

**Test.** `test_and_a_twin_that_comes_seconds_later`, with a late `hello`. KB1594's test now lets its spare connection idle for 26 s.

**Cost.** A true retry on a spare connection that is under 25 s old gets an error. That is a part of [KB1492](kb1492-retry-after-empty-transaction.md).
