# KB1707: the sample counted random ids twice

**Found by** a model-run test of the fix for [KB1611](kb1611-ids-outgrow-a-turn.md), which caused it. It was never released.

**How it showed.** A collection of 185 MiB with UUID strings as ids grows by 2 MiB in a migration. With 260 MiB free the member asked for 109 MiB more, and never began.

**Cause.** The sample added the whole id for each index entry, though the old index holds a random id whole already.

**Fix.** It adds what an id shares at its start with the one before, and 4 bytes. Ids that share other parts are left to the measure before the release, which
still counts whole ids and takes off the old indexes. A member may then step aside before it learns that they do not fit.

**Test.** `InPlaceTest.TheSampleLeavesOutIdsThatTheOldIndexHoldsWhole`.
