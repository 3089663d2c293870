# KB171, the rest of KB112: a new or wiped member voted before it had the unique indexes

**Found by** an independent, model-run check of the fixes to elections and jobs.

**How it showed.** A set with a short history grew, or a member was wiped. The member replayed the log, voted at once, and built each index
again. If the last holder of a unique index died meanwhile, inserts into that collection waited for the build.

**Cause.** An empty member copied a store only once the log's beginning was trimmed, which takes 16 MiB. And a promotion looked at the log alone.

**Fix.** While any index refuses duplicates, the leader tells an empty member to copy a store, and the copy prefers a source that has those
indexes. From set version 6 on, a member without a vote also reports the position at which it last had them all, and is promoted only once that
is past its own addition.

**Rejected.** Keeping a wiped voter unverified until it has built them. If the holder then dies the set has no leader at all, where it
would only have held inserts into one collection.

**Checked and sound.** `StoreMachine::Has` asks `Index::RefusesDuplicates`, which covers indexes that are enforced or prepared and not committed.

**What remains.** A voter that is restored from a disk older than the index builds it again while it votes, like any member that was late with it.
If another follower is late too, one crash holds inserts into that collection until the build ends: 34 s in an independent, model-run check.
`tests/known/test_old_disk.py` shows it.

**Tests.** `test_a_set_that_grows_keeps_a_unique_index_on_a_majority` and `test_inserts_go_on_when_the_leader_dies_after_a_follower_was_wiped`
failed without the fix. `Membership.AJoinerGetsItsVoteOnceItHasTheUniqueIndexes` covers the promotion, and the simulator has both paths.

**Cost.** Such a member copies a small store where it replayed a small log. A joiner that still has to build gets its vote later, and `member add`
says so after 30 s. One more field in a joiner's replies.
