# KB1316: a build reported a fresh checkpoint at 76%, and resumed at 11%

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** On a throttled disk, a kill in the merge cost the whole scan.

**Cause.** A short scan keeps its runs in memory. The merge's checkpoints left them there, however long it took.

**Fix.** Every checkpoint writes held runs out, and the second kind of save is gone.

**Tests.** `JobTest.AMergeOfHeldRunsKeepsWhatItMergedThroughACrash`, which now also requires that nothing is left to scan.

**Cost.** A short build whose merge outlasts a round writes its runs once.
