# KB1257: `finish` cut MongoDB's statements short and aborted its builds

An independent, model-run check of 0.6.0 found it. An `updateMany` failed with error 371 in its middle, a build was aborted, and `finish` exited with 0.

**Cause.** The mirror looked only for Underway's jobs.

**Fix.** Before the pause, `LongWrites` reads `$currentOp`. It waits for any build, and for any write whose operation id it sees twice, half a second apart.
That covers every database, as the block does. A write that begins after the first of those looks can still be cut short, and fails openly. On a busy source a
finish takes half a second longer, outside its pause.

A later check suspected two gaps, and both were real: a pipeline that writes in a `getMore`, and one that runs on a follower. The mirror now looks for both, on each member that its URI reaches.
`test_so_does_it_for_a_merge_that_the_leader_does_not_show` shows them.

**What remains.** MongoDB's block fails a running statement at its next yield, and one can always begin between the last look and the block. Without logins, nothing stops new statements while it lets the running ones end.

With logins something does, since a statement keeps the bypass that its user had when it began. A prototype granted a user the bypass, set the block and revoked the bypass. On 7.0.34 new writes then got error 371, and a statement that
began after the grant changed all of its 20 documents. One that began before it was cut short after 5. It was not taken: it must change every user, and a kill between the grant and the revocation leaves a block that stops nobody.
That would risk lost writes to spare one statement an open error.

Failing the finish afterwards would not undo its first part. Its client gets error 371, and the copies agree. `tests/known/test_mongodbs_block.py` shows it.

**Test.** `test_a_finish_waits_for_what_mongodbs_block_would_cut_short` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
