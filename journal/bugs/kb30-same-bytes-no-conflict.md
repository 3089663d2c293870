# KB30: two transactions wrote one document and both committed

**Found by.** Independent, model-run checks of the write path and of the stock clients.

**How it showed.** Each set a lock flag, withdrew money, and cleared the flag. Both committed, and the balance went below its limit.

**Cause.** Conflicts were found by comparing bytes, and a document that a transaction left as it was did not reach the log.
`transactions.md` argued that no read can tell. One can, once the transaction has read another document that the same writer changed.

**Fix.** While any transaction is open the leader keeps `write::History`: the position of each document's last write, by a hash of its slot.
A commit adds the documents that it wrote and left as they were. A statement or a commit conflicts if that position is after its snapshot.
It lives in memory only, since no transaction outlives its leader. An update that changes nothing (`nModified` 0) is no write, as on
MongoDB.

**Test.** `tests/e2e/test_transaction_isolation.py`: `test_a_write_that_left_the_same_bytes_conflicts`,
`test_the_commit_finds_such_a_write_too`; `History.*`.

**Cost.** While a transaction is open, every write adds one hash entry for each document under the sequencer's lock, also a write of a
million documents. The table takes at most 68 MiB. A transaction that is older than the last 3.6 million document writes conflicts if it
writes.

**What else was weighed.** The overlay's cells have positions too, but there are 65,536 of them, so under load nearly every transaction
would conflict.
