# KB107: a rollout went on after its canary died

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** The first set lost its majority during its build. It was called unreachable, and the next became the canary.

**Cause.** Every retryable error counted as unreachable, also after the work had begun.

**Fix.** Once a set's work has begun, any error is a failure, which stops the rollout.

**Test.** `test_a_rollout_stops_when_its_canary_dies_at_work`.

**Cost.** A set that is lost for another reason during its job also stops the rollout.
