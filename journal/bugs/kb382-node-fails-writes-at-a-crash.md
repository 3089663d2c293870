# KB382: at a leader's crash, the Node.js driver fails nearly all writes in flight (open)

**Found by** an independent, model-run check of the stock clients. It is a wider form of what remains of KB16.

**How it showed.** After one SIGKILL, 20 of 20 inserts and 19 or 20 of 20 `withTransaction` calls threw a network error with no label. Some had committed. With SIGTERM, none failed.

**Cause.** The first error makes driver 7.10 empty its pool. Its `decorateCommandError` then takes the other connections for stale, and returns before it adds the labels that cause a retry.

**Fix.** None is possible in the server: the errors are made by the driver, after the member has died.

**Test.** An expected failure, `test_node_transactions_outlast_a_crash` in `tests/clients/scenarios.py`.

**Newer drivers.** That test still fails with 7.10.1 and 8.0.0, whose `decorateCommandError` is unchanged.

**Weighed, and not built.** The sentinel could keep a killed member's sockets and answer with a labelled error. It would have to read TLS state and half-written replies from memory that the kill left at any instruction, and it would not help when a machine dies.
