# KB1142: old versions stopped all writes for good

**Found by** a model-run check of clients' records, which had no cause for it. A later one found the cause.

**How it showed.** With 500 MiB of documents on a disk of 3 GiB, `$unset` of attachments grew the tables to 1,735 MiB. Writes were refused, also after a restart.

**Cause.** Compactions follow flushes, and value an update by its own size. A nearly full member swept only tables with tombstones.

**Fix.** One sweeper estimates and frees all [dead data](../design/dead-data.md), before and after writes are refused.

**Test.** `test_old_versions_of_documents_that_became_smaller_are_freed` in `tests/e2e/disks/test_dead_space.py`, and `FreeDeletedTest`.

**Cost.** More compaction where over a quarter of a family is dead. Its effect on peak load was not measured.

**Beside jobs** the sweeper rested until the disk was full. After [KB1503](kb1503-dead-data-discards-a-build.md) it rested only beside a migration on a disk without room for three more stores,
since a migration was thought to keep the old tables throughout. It keeps them only in `verify`. So the sweeper now rests only while the tables that a comparison shares with the store
could not be written again. `test_old_versions_are_freed_beside_a_migration` shows it on a disk of 600 MiB.
