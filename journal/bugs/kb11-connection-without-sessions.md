# KB11: a connection that PyMongo opened to a member that was behind had no sessions

**Found by.** The project's own journal. An independent, model-run check showed that it could also run a write twice.

**How it showed.** Once that member led, every transaction on the connection failed in the driver, and a write that was retried on it lost
its `txnNumber` and ran again.

**Cause.** PyMongo decides at the handshake whether a connection has sessions, and it has none if the member is neither primary nor
secondary.

**Fix.** The member remembers such a connection, and its client. Once it is advertised, it closes that client's monitors, which makes
PyMongo replace its pool. It also closes the connection itself in place of answering a write or a `hello` on it.

**Test.** `tests/e2e/test_driver_habits.py`: `test_a_connection_that_pymongo_opened_too_early_is_replaced_and_never_writes`.

**Cost.** Such a client, and others on its machine with the same `appName`, connect to the member again. A write that races with that gets a
network error.

**What else was weighed.** Closing the idle connection alone is not enough: PyMongo looks at a socket only after it has idled for a second,
and a transaction that fails in the driver counts as use. Closing every such connection at any request would fail operators' commands on
direct connections.

**Expected failure.** `test_a_session_works_on_a_connection_from_before_its_member_served` in `tests/known/test_drivers.py` shows what is left.
