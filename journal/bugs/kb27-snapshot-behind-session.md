# KB27: a transaction read an older state than its session had seen

**Found by.** Independent, model-run checks of the write path and of the stock clients.

**How it showed.** A session read a document on a follower, began a transaction, and read an older version, or matched nothing.

**Cause.** The snapshot was taken on arrival, and a follower can apply an entry before the leader does. A first read waited only afterwards,
and a first write never.

**Fix.** The snapshot is taken once the entry that begins the transaction (KB26) is applied. That entry follows all that any member can have
shown. A cluster time beyond it is refused, for writes too.

**Test.** `tests/e2e/test_transaction_life.py`: `test_it_takes_its_snapshot_after_all_that_was_logged_before`,
`test_a_first_write_heeds_the_cluster_time`.

**Cost.** That of KB26.
