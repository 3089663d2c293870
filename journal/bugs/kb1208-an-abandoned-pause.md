# KB1208: the source stayed blocked if `run` and `finish` both died

**Found by** a model-run review of the known limits of release 0.6.0.

Only those two processes kept the pause's limit.

**Fix.** An unsealed block now carries its limit, and an Underway leader lifts it. That needs no new set version: an older member skips the field, and the lift
is an ordinary entry. MongoDB has nobody to do that, and a sealed block must stay, so in those two cases `run` or `abort` is still needed.

**An attempt for MongoDB.** Its block has no time limit, and the target has no login with which to lift it. But the block is a document in `config`, and a prototype gave that a date and a TTL index. On 7.0.34 its expiry did lift the block.
It does not keep the limit: MongoDB looks for expired documents once a minute, and a block with 10 s to live was lifted after 58 s. The date can only be added after the block, so a kill between the two still leaves it for good.
Writing the document with its date at once [lets open transactions through](kb1091-a-late-block-outlasted-abort.md). And a mistake in removing the date would open the source after a finish. So it was not taken.

A second prototype measured that last risk. The record is the same for every block, `{_id: "", blockNewUserShardedDDL: false, blockUserWrites: true}`, so the request that adds the date cannot name its own block.
One was held back, as if from a killed `run`, while that block was lifted and a real move finished. It then matched the new, sealed block, and 3 s later both sets took writes (the test's MongoDB looks for expired documents each second).
Each such request would have to be recorded and consented to, as a late lift is. That adds a way to two writers, to shorten an outage in which nothing is lost.

**Why no fix exists for a sealed block.** A sealed block cannot lapse: the source cannot tell a target that was never opened from one that was opened and is cut off, and lifting the block in the second case leaves two writers.

**Test.** `test_the_pause_ends_at_its_limit_if_run_and_finish_both_die` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
