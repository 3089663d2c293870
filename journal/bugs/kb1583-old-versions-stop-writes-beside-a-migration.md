# KB1583: beside a migration, old versions stop writes again and again

A model-run test of the fix for [KB1503](kb1503-dead-data-discards-a-build.md) found it.

**How it showed.** 300 MB on a disk of 2,600 MiB were rewritten at 50 MB/s beside a slow migration. The tables reached 1.1 to 1.4 GB, and 184 batches got error 14031 in 100 s. Without the migration none did.
With 100 MB on 1 GiB at 13 MB/s, 36 were refused.

**Causes.**

- The sweeper rested once the room for jobs was under three times the tables, dead data included. See [KB1142](kb1142-old-versions-stop-writes.md).
- A running compaction counted twice: its output took free space, and the ledger still kept all the room that it needs. So writes were refused by the very compaction that was freeing space.
- The sweeper could not use that kept room, and with room to spare it looked only every 15 s, which was 750 MB of this load.

**Fix.** The sweeper works beside a migration. What running compactions have written is taken off their need, so writes have the same room as if none had begun. A sweep may use the kept room, and a
member looks again once it has logged a sixteenth of its spare room.

| With | Batches refused in 100 s |
|---|--:|
| No fix, as the tester saw it | 184 |
| The sweeper awake | 23 |
| And compactions counted once | 0 |

Each is one run on a loaded machine. The tester's script also wants the migration to end within those 100 s, which its rate limit did not allow in either run here.

**Tests.** `test_old_versions_are_freed_beside_a_migration` and `FreeDeletedTest.WhatACompactionHasWrittenIsNotKeptFreeForItAgain`.

**Cost.** Sweeps compete with a migration for the disk.
