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

## The restart after two minutes

Between the line for jobs and the line at which both jobs are discarded lie 128 MiB, which the build left unused. A build that holds up a migration now goes on in 96 MiB of them, if what it has
yet to write should fit. `test_a_build_that_holds_up_a_switch_ends_below_the_line_for_jobs` shows it. Large sorts can fail meanwhile.

**Still open** where the build does not fit there either, as `test_a_build_that_waits_for_space_keeps_its_work` shows. Then the index and both copies cannot be on the disk together, so some finished
work must go. Without the switch neither job ends, which was tried above, and their side buffers grow until both are discarded. The build's runs cannot be used as they are, since each entry ends with the
document's key in the old format. Looking each one up in the new copy would cost more than the scan that it saves.

## A write that made a migration start over

The leader counted a write's index entries once, and apply writes them to both copies. On a tight disk the job then discarded its copy to make room ([KB1582](kb1582-apply-waited-for-unneeded-room.md)).

**Fix.** While a collection migrates, the leader counts both copies, their compactions, and the distance to the line for begun jobs. Such a write is refused with error 14031 before it changes anything.
Deletes and writes with up to 64 KiB of entries go before the job, as ever.

**Test.** `test_a_write_whose_entries_fit_only_one_copy_is_refused`.
