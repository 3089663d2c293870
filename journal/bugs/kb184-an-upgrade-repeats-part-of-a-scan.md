# KB184: after an upgrade, a build scanned documents again

**Found by** the fault suite, with `--older` 0.4.1, `--unaimed`, `--minutes 3` and seed 654047.

**How it showed.** "job 91 went back past a checkpoint". At its first start on 0.5.0, one member could not open a run file of each of two
builds, and scanned 90 and 451 documents again. Aimed at, it showed every time, from 0.3.1, 0.4.0 and 0.4.1: a member that was killed at 70% of
a merge redid 14,000 documents' work of 20,000 in a build, and over 20,000 in a migration.

**Cause.** The fix of KB39. A merge's checkpoint files now name a witness, and those of earlier releases name none. So the member went back to the
record in its store, which is from the start of the merge, and whose runs may since have been freed.

**Fix.** Such a file is taken, and marked as unproven. Before the job goes on, it reads what was merged. The targets must hold every put of
the frozen side buffers, and as many entries as the checkpoint took from runs, less the deletes. Otherwise the job starts again.

**Test.** `AnEarlierReleasesMergeGoesOnUnlessItsTablesAreLost` in `tests/crash/cut_manifest_test.cc`. With the three real releases, a build and
a migration that were killed in the scan or the merge redid under 100 documents in all 12 runs.

**Cost.** One read of the merged part, once, after a crash of an earlier release. The count is weaker than a witness. If that crash also cut
the manifest, a loss is missed when the lost tables held no buffered put, and fewer entries than the buffer has records. Those releases checked nothing.
A job that lost one of its indexes to a drop during that merge counts short, and starts again.
