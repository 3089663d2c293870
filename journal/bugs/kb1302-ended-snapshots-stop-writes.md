# KB1302: ended snapshot sessions stopped writes for five minutes

**Found by** an independent, model-run check.

**How it showed.** With 40 MB of documents, tables took 465 MiB and writes were refused. One snapshot also kept every later result of `$out`.

**Cause.** Nothing ended a pin for space. The reclaimer kept every prefix that was dropped after the oldest snapshot.

**Fix.** Pins and then cursors are ended while they keep [dead data](../design/dead-data.md) on a nearly full disk. A prefix is freed once no open snapshot dates from its
lifetime.

**Test.** `test_snapshots_and_cursors_end_once_they_keep_a_disk_full` in `tests/e2e/disks/test_dead_space.py`, and `ASnapshotKeepsNoCollectionThatWasCreatedAfterIt`.

**Cost.** A live session can get error 239, and a cursor error 43, on a nearly full member. Writes are refused for some seconds first.

**Transactions and running queries** were left out at first. Once no pin or cursor is left to end, the member now aborts transactions that are over 9 s old, and then interrupts
one query or `$merge` of that age each second, the oldest first. It cannot tell whether that one is at fault. A `$merge` with `runAsJob` is spared, since it could be left half done.
`test_a_transaction_ends_once_it_keeps_a_disk_full` and the test after it show this.
