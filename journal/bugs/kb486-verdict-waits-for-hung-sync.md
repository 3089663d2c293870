# KB486: a leader whose table syncs hung held up a unique build

**Found by** an independent, model-run reading of the code, and then reproduced on real processes.

**How it showed.** The leader's store could not sync during a verdict. Its log worked, so it kept the lead. The build did not commit in the 120 s
watched.

**Cause.** The search waited for its last checkpoint before it saved the next, and before it gave its result.

**Fix.** It starts no sync while one is outstanding, and gives its result first. The log holds its checkpoints anyway (KB430).

**Test.** `test_a_leader_whose_tables_cannot_be_synced_does_not_hold_up_a_verdict` failed without the fix.

**Cost.** None.
