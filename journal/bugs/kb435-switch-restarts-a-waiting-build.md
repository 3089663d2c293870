# KB435: a migration's switch restarts a build that waits for disk space

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A build held up a migration that was in `drain`. One disk dipped to 220 MiB free for 15 s. The migration switched, and the build
began again from 65%. No answer was wrong.

**Cause.** A build that waits for space holds up no job, and a drain needs no space. The switch changes every index entry.

**Tried.** Holding the migration behind any build that has begun. With 40 MB of documents and 245 MiB free, each job then waited for the other through the
30 s watched, since only the switch frees the old copy. Without the change, the build ended. A standstill is worse, so it was undone.

**Fix.** A migration is held behind any build that has begun. Only once jobs have had no room for two minutes does it go on, since its switch may then be the
only thing that frees any. The build, which costs a few percent of a migration, starts again in that case.

**Test.** `test_a_build_that_waits_for_space_holds_up_a_migration`.

**Still open.** The restart after two minutes remains, and `test_a_build_that_waits_for_space_keeps_its_work` shows it. Without it neither job ends, and their side buffers grow until both
are discarded, which loses far more. The build's runs cannot be kept, since each entry ends with the document's key in the old format.
