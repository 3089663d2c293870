# KB1142: old versions stopped all writes for good

**Found by** a model-run check of clients' records, which had no cause for it. A later one found the cause.

**How it showed.** With 500 MiB of documents on a disk of 3 GiB, `$unset` of attachments grew the tables to 1,735 MiB. Writes were refused, also after a restart.

**Cause.** Compactions follow flushes, and value an update by its own size. A nearly full member swept only tables with tombstones.

**Fix.** One sweeper estimates and frees all [dead data](../design/dead-data.md), before and after writes are refused.

**Test.** `test_old_versions_of_documents_that_became_smaller_are_freed` in `tests/e2e/disks/test_dead_space.py`, and `FreeDeletedTest`.

**Cost.** More compaction where over a quarter of a family is dead. Its effect on peak load was not measured.

**Beside jobs** the sweeper rested until the disk was full. It now rests only beside a migration, whose snapshot keeps the old tables, and only if the
disk lacks room for three more stores. See
[KB1503](kb1503-dead-data-discards-a-build.md). **Still open:** there, old versions pass their share until the migration has to wait. Sweeping only other collections was
weighed by reading, but a table of level 0 spans them all.
`tests/known/test_old_versions_beside_a_migration.py` shows it.
