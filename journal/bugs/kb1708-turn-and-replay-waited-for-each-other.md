# KB1708: after a crash, a turn and replay waited for each other

**Found by** a model-run test of the fix for [KB826](kb826-writes-fill-a-turn.md), which caused it. It was never released.

**How it showed.** A member in its turn finished a short build on another collection, was killed, and started with 80 MiB free. Its replay and its migration both stood still.

**Cause.** No job runs until replay has reached the end of such a build. Apply waited for the turn all the same.

**First fix.** Apply waits for no turn until it has reached that position.

**Fix.** The whole wait was then undone, for [KB1709](kb1709-a-waiting-member-is-no-spare.md), and the first fix and its unit test went with it.

**Test.** `tests/e2e/migrations/test_full_turn.py` shows that apply does not wait for a turn.
