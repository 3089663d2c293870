# KB1593: a stopped `mirror run` left a transaction open in MongoDB

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** After SIGTERM and a lift by hand, the first write to those documents took 84 s.

**Cause.** A stopped client sends nothing more, so it did not send the abort either.

**Fix.** Any failure of the transaction sends its abort, also after a stop. A killed `run` can send none, so `abort` now ends the transactions of the mirror's sessions, as the next `run` does.

**What remains.** After a kill, and a lift by hand with neither command, writes to those documents wait until MongoDB ends the transaction. It ties no transaction to a connection, and its one time limit is for the whole server.

A prototype made MongoDB notice the kill. A spare connection sends a `hello` that waits for an hour, and a `killSessions` right behind it. The connection's end cuts the wait short, and the server then runs the second request.
On 7.0.34 that ended the transaction within 2 s, in three runs of three. It was not taken, for three reasons that come from reading. The request cannot be called back, and all processes share their sessions, so a replaced `run` would interrupt its successor
as it exits. Any change of the set's topology sets it off too. And a machine that dies closes no connection.

**Test.** `test_a_way_back_that_is_stopped_leaves_no_transaction_open` and `test_abort_ends_the_transaction_of_a_way_back_that_was_killed`. `tests/known/test_mongodbs_block.py` shows the rest.

**Under another login.** A later model-run test found that `abort` ended only the sessions of its own user. It now also lists the open transactions with those ids, and ends them under their users.
The test is `test_abort_ends_a_transaction_that_run_left_under_another_login` in `mirrors/test_shared_login.py`.
