# KB28: a deposed leader answered a transaction's writes

**Found by.** Independent, model-run checks of the write path and of the stock clients.

**How it showed.** A transaction that began with a write got a duplicate key, or no match, from a state older than a write that the new
leader had acknowledged.

**Cause.** Only reads confirmed leadership. A write in a transaction was answered from a snapshot that no quorum had confirmed.

**Fix.** No command runs before the entry that begins the transaction (KB26) has committed in the leader's term. Later writes are answered
from that snapshot, or a newer one.

**Test.** `tests/e2e/test_transaction_life.py`: `test_a_leader_without_a_quorum_answers_no_first_write`.

**Cost.** That of KB26.
