# KB1257: `finish` cut MongoDB's statements short and aborted its builds

An independent, model-run check of 0.6.0 found it. An `updateMany` failed with error 371 in its middle, a build was aborted, and `finish` exited with 0.

**Cause.** The mirror looked only for Underway's jobs.

**Fix.** Before the pause, `LongWrites` reads `$currentOp`. It waits for any build, and for any write whose operation id it sees twice, half a second apart.
That covers every database, as the block does. A write that begins after the first of those looks can still be cut short, and fails openly. On a busy source a
finish takes half a second longer, outside its pause.

A later check suspected two gaps, and both were real: a pipeline that writes in a `getMore`, and one that runs on a follower. The mirror now looks for both, on each member that its URI reaches.
`test_so_does_it_for_a_merge_that_the_leader_does_not_show` shows them.

**Why the rest has no fix.** MongoDB's block fails a running statement at its next yield, and nothing else stops new statements while it lets the running ones end. So one can always begin between the last look and the block.
Failing the finish afterwards would not undo its first part. Its client gets error 371, and the copies agree. `tests/known/test_mongodbs_block.py` shows it.

**Test.** `test_a_finish_waits_for_what_mongodbs_block_would_cut_short` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
