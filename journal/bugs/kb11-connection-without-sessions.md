# KB11: a connection that PyMongo opened to a member that was behind had no sessions

**Found by.** The project's own journal. An independent, model-run check showed that it could also run a write twice.

**How it showed.** Once that member led, every transaction on the connection failed in the driver, and a write that was retried on it lost
its `txnNumber` and ran again.

**Cause.** PyMongo decides at the handshake whether a connection has sessions, and it has none if the member is neither primary nor
secondary.

**First fix.** The member remembered such a connection and its client, and closed that client's monitors once it served, so that PyMongo
replaced its pool. That kept a write from running twice. But a call in an explicit session still failed inside the driver, on a connection that
was opened just as its member stopped serving, and no server could turn that into a retry. It aborted workloads under faults.

**Fix.** The handshake of a pooled connection of PyMongo's now says `secondary` wherever it would have said neither role, so the connection
always has sessions. PyMongo chooses members by its monitors, which get the truth, as does every later `hello` and every other driver. Each
request is judged by the true role, so one that comes too early gets a retryable error. The remembered clients and the closed connections are gone.

An earlier review advised never to claim that role falsely. The risk is a driver that takes a pooled handshake for news of the set. PyMongo 4.18
does not, by reading. If a later one did, it would send a read here, get that error, and look again.

**Test.** `tests/e2e/drivers/test_driver_habits.py`: `test_a_connection_that_pymongo_opened_before_its_member_served_has_sessions`, and
`test_pymongo_has_sessions_on_a_hidden_member`.

**What else was weighed.** Closing the idle connection alone is not enough: PyMongo looks at a socket only after it has idled for a second,
and a transaction that fails in the driver counts as use. Closing every such connection, or refusing its handshake, would fail operators' commands on
direct connections.
