# KB1583: beside a migration, old versions stop writes again and again

A model-run test of the fix for [KB1503](kb1503-dead-data-discards-a-build.md) found it. This bug is open.

**How it showed.** 300 MB on a disk of 2,600 MiB were rewritten at 50 MB/s beside a slow migration. The tables reached 1.1 to 1.4 GB, and 184 batches got error 14031 in 100 s. Without the migration none did.
With 100 MB on 1 GiB at 13 MB/s, 36 were refused.

**Cause, by reading.** `Sweep::Step` rests once the room for jobs is under three times the tables, dead data included. So the more is dead, the sooner it rests. It wakes only 32 MiB above the line for
writes, which is under a second of this load.

**No fix was tried.** Leaving dead data out of that comparison, and waking earlier, are left to try.

**It has no test of its own.** A refusal needs writes that outrun a compaction, and the tester's runs wrote about a gigabyte or more for over a minute. KB1142's
`tests/known/test_old_versions_beside_a_migration.py` shows that the sweeper rests.
