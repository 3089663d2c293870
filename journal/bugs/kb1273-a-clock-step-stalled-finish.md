# KB1273: a step of `run`'s clock stalled `finish`

An independent, model-run check of 0.6.0 found it. An idle mirror showed a lag of 20 s, and never paused.

**Cause.** The lag came from wall clocks, whose difference was measured once.

**Fix.** Each step samples the source's cluster time. The lag is the steady age of the newest sample that the mirror has passed. Wall clocks give only the
figure that is shown before the first.

**Test.** `test_a_step_of_runs_clock_does_not_stall_the_finish` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
