# KB1538: a frozen `run` overwrote live documents of MongoDB

A model-run check of the later fixes for 0.6.1 found it. A `run` woke long after another had finished, and wrote an old `paid: 10` over the application's 500.

**Cause.** Only the sessions fenced its writes, and MongoDB forgets a session after 30 minutes.

**Fix.** Every batch to MongoDB is now a transaction, which commits only if the control record still names its sender. The checkpoint and the contents carry their writer's
epoch, and an older writer cannot replace them. See [late requests](../design/late-requests-to-mongodb.md). A batch costs two more round trips.

**Test.** `test_a_frozen_run_writes_nothing_once_its_sessions_have_lapsed` in `tests/e2e/mirrors/test_late_requests.py`.
