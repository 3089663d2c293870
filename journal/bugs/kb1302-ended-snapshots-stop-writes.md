# KB1302: ended snapshot sessions stopped writes for five minutes

**Found by** an independent, model-run check.

**How it showed.** With 40 MB of documents, tables took 465 MiB and writes were refused. One snapshot also kept every later result of `$out`.

**Cause.** Nothing ended a pin for space. The reclaimer kept every prefix that was dropped after the oldest snapshot.

**Fix.** Pins and then cursors are ended while they keep [dead data](../design/dead-data.md) on a nearly full disk. A prefix is freed once no open snapshot dates from its
lifetime.

**Test.** `test_snapshots_and_cursors_end_once_they_keep_a_disk_full` in `tests/e2e/disks/test_dead_space.py`, and `ASnapshotKeepsNoCollectionThatWasCreatedAfterIt`.

**Cost.** A live session can get error 239, and a cursor error 43, on a nearly full member. Writes are refused for some seconds first.
