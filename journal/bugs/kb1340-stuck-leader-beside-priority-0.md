# KB1340: a stuck leader stayed if a voter with priority 0 had the longest log

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The leader's links dropped large packets. It began a handover every 2 s, and no write was acknowledged for 60 s.

**Cause.** The log that a successor needed was chosen among all voters, and the successor only among those with a priority.

**Fix.** For a stuck leader, priority is a rank and no longer a filter, as long as some other voter could lead afterwards. A plain step-down could
have elected the same leader again.

**Tests.** `Health.AStuckLeaderYieldsThroughAVoterWithPriorityZero`.
