# KB1582: apply waited for good for room that it no longer needed

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** On tight disks, a transaction with 120 MiB of index entries was admitted beside a migration. No member applied anything more until a restart.

**Cause.** The leader counts the entries of one copy, and apply those of both. The job discarded its copy to make room, but apply [remembered the first weight](../design/measured-steps.md).

**Fix.** An entry that waits is weighed again, with rests in between.

The leader now [counts both copies](kb435-switch-restarts-a-waiting-build.md) too.

**Test.** `StepLimitsTest.AnEntryThatWaitsIsWeighedAgain`.
