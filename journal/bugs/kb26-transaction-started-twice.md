# KB26: a second start dropped a transaction's writes

**Found by.** Independent, model-run checks of the write path and of the stock clients.

**How it showed.** The commit succeeded with only the writes since the last `startTransaction`. The Node.js driver marks every command as
the start until a reply has come. PyMongo resends a refused part of a first `bulk_write` as the start: on a busy leader 39 of 237
transactions lost their debit.

**Cause.** `Transactions::Begin` refused only a smaller number, and a transaction that had ended left no trace, here or on the next leader.

**Fix.** A beginning is logged, as a session record of statement 2^32-1, which every release stores and expires like any other. A second
start of that number gets 117 on any leader, and aborts the transaction if it is open. A refusal for overload in the middle of a transaction
aborts it, and has `TransientTransactionError` without `RetryableError`, so `with_transaction` runs all of it again. For a message that is
dropped unread, `wire::Skimmer` picks the session fields out of the bytes as they pass.

**Test.** `tests/e2e/test_transaction_life.py`: `test_a_number_begins_once`, `test_the_next_leader_does_not_begin_it_again` and the two on
refusals.

**Cost.** One more small log entry, and the wait for its commit, for each transaction. One more stored record for each session. A
transaction that a leader of an older release began has no such record.

**What else was weighed.** A mark in the leader's memory is cheaper, but a driver can send one first command to the old leader and another
to the new one. The entry also replaces the quorum round that KB27 and KB28 need. Letting a second start join the transaction would run a
command twice if it was a resend. 117 has no transient label, as on MongoDB: the same program would only fail again, for two minutes.
