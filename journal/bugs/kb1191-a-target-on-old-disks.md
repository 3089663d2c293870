# KB1191: `finish` passed after the target went back to old disks

A model-run review of 0.6.0's manual and journal found it. The target lacked a document that the mirror had written after the comparison.

**Cause.** The mirror took the set's return for a failover, and kept what it knew.

**Fix.** The mirror raises a count in the target after its work, and checks it on each new connection. `run` exits with 1, and the next one compares afresh. See
[the design note](../design/mirror-witnesses.md).

**Test.** `test_a_target_on_old_disks_fails_the_finish` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
