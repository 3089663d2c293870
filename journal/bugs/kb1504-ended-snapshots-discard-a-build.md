# KB1504: snapshot sessions that had ended made a build start over

**Found by** a model-run tester of this release's fixes.

**How it showed.** A paused build lost its checkpoint after about 400 MB of rewrites, before any snapshot was ended.

**Cause.** Snapshots were ended only below the line for writes.

**Fix.** As for [KB1503](kb1503-dead-data-discards-a-build.md): they are ended at the line for begun jobs, if a job has begun.

**Test.** `test_an_idle_snapshot_ends_before_a_build_is_discarded`.

**Cost.** A live snapshot or cursor can end 32 MiB earlier.
