# KB1705: a drain and apply waited for each other

**Found by** a model-run test of the fix for [KB826](kb826-writes-fill-a-turn.md), which caused it. It was never released.

**How it showed.** A member with a store of 1.1 GB had 70 MiB free in the drain of its turn. It logged the drop of a collection of 1 GB, never applied it, and stayed aside.

**Cause.** Apply waited for a turn down to 36 MiB free, where a scan stops. A drain also leaves room for sweeps, so in a large store it stops much sooner.

**First fix.** Apply does not wait for a turn whose drain has failed, until that goes on again.

**Rejected.** Ending the wait whenever a drain would have no room. A scan can still use that room, and frees more as it ends.

**Fix.** The whole wait was then undone, for [KB1709](kb1709-a-waiting-member-is-no-spare.md), and the first fix and its unit test went with it.

**Test.** `tests/e2e/migrations/test_full_turn.py` shows that apply does not wait for a turn.
