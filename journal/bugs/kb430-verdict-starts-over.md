# KB430: a verdict started over after a failover or a migration's switch

**Found by** an independent, model-run check of the core.

**How it showed.** With 10 s of a 40 s verdict left, the leader crashed, or switched the collection's format. The verdict took over 40 s more.

**Cause.** Its checkpoint was a record of one member, and was tied to one copy of the index.

**Fix.** Searched ranges are index keys, which are the same on every member and in both formats. They now outlast a switch, and the leader logs each
checkpoint in a repeated `Enforce`, which release 0.5.0 takes for a no-op. The two cases then took 13 s and 10 s.

**Test.** `test_the_next_leader_goes_on_with_a_verdict` failed without the fix. `AnotherLeaderGoesOnFromTheLoggedCheckpointInTheOtherFormat` also
shows that duplicates before and after the checkpoint are still found.

**Cost.** One small log entry every 3 s of a verdict. A checkpoint over 1 MiB, which takes huge keys, is not logged.
