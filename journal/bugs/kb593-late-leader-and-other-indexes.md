# KB593: index changes elsewhere kept a late leader from handing over

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** The leader had no room for a build that both followers had finished. While scratch collections with an index came and went, it still led after 42 s.
A unique build then never committed.

**Cause.** Any round without a successor restarted the leader's 10 s. After a change of any index, no report counts until its member has applied that too.

**Fix.** The time runs on through a gap of up to 3 s, while the leader is still late with the same build. So a leader that is briefly late with each of many builds is treated as before.

At first only the newest of several waiting unique builds counted, so a later one could still restart the time. That was found by reading. Now each counts.

**Test.** `CoordinatorTest.IndexChangesElsewhereDoNotRestartALateLeadersTime` and `LaterUniqueBuildsDoNotRestartALateLeadersTime`.

**Cost.** None.
