# KB1705: a drain and apply waited for each other

**Found by** a model-run test of the fix for [KB826](kb826-writes-fill-a-turn.md), which caused it. It was never released.

**How it showed.** A member with a store of 1.1 GB had 70 MiB free in the drain of its turn. It logged the drop of a collection of 1 GB, never applied it, and stayed aside.

**Cause.** Apply waited for a turn down to 36 MiB free, where a scan stops. A drain also leaves room for sweeps, so in a large store it stops much sooner.

**Fix.** Apply does not wait for a turn whose drain has failed, until that goes on again.

**Rejected.** Ending the wait whenever a drain would have no room. A scan can still use that room, and frees more as it ends.

**Test.** `InPlaceTest.ApplyDoesNotWaitForADrainThatHasNoRoom`.
