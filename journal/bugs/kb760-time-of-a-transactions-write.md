# KB760: a transaction's write could give a time before its snapshot

**Found by** an independent, model-run check, by reading. A second then saw it in 15% of the `findAndModify` replies that had moved their snapshot.

**Cause.** Such a reply had no position, and took the applied one, which trails the store within a batch. A session that then aborted could read older data on a follower.

**Fix.** The reply has the position of the transaction's snapshot, as its reads do.

**Test.** `test_a_write_gives_the_time_of_the_snapshot_that_it_saw`.
