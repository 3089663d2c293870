# KB730: a leader that was late with a build handed over, and writes paused

**Found by** an independent, model-run trace of builds at a high rate.

**How it showed.** Writes paused for 505 to 574 ms during a build, with no fault.

**Cause.** The leader is the busiest member, so it ends its build last. It then handed over to a member that had the index.

**Fix.** A leader that has led a build since before its majority stays while its own copy advances. No client has been told that the index is live, so none
relies on it, and `listIndexes` need not wait for it either. A leader whose copy is halted, or that was elected without a live index, still hands over.

**Tried.** A handover without notice paused writes for 24 ms, but 1,079 of them were retried.

**Test.** `test_slow_leader.py`, and `TheLeaderOfABuildStaysWhileItsCopyAdvances`.
