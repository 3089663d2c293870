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

**Old disks.** A voter that was restored from a disk older than the index built it again while it voted. With another follower late too, one crash
held inserts for 34 s in an independent, model-run check. Voters now report that position too. The leader sends an unverified voter for a copy if
its log is older than the newest unique index, and the others that have them all are no majority. A majority had each index when it took effect, so
a member that was only down meanwhile replays the log. Copying for every unverified member with such a log was rejected: a reboot would cost a whole store.
`test_inserts_go_on_after_one_crash_in_a_set_whose_members_are_all_healthy` failed without this. Four tests of `StaleDisk` and the simulator cover the rule.
Like a wiped member, this one counts toward no majority until its copy ends.

**What remains.** The rule goes by the log. A disk that was saved after the index took effect, while its member was still late with it, is replayed.
The index then rests on a minority only if one of its first holders has lost it too, and is still building it again.
And a leader that has restarted, or copied a store, since the index took effect does not apply the rule (KB410).
Nor does one that was elected while the member was away (KB414).
`tests/known/test_old_disk_after_restart.py` shows the restart.

**Tests.** `test_a_set_that_grows_keeps_a_unique_index_on_a_majority` and `test_inserts_go_on_when_the_leader_dies_after_a_follower_was_wiped`
failed without the fix. `Membership.AJoinerGetsItsVoteOnceItHasTheUniqueIndexes` covers the promotion, and the simulator has both paths.

**Cost.** Such a member copies a small store where it replayed a small log. A joiner that still has to build gets its vote later, and `member add`
says so after 30 s. One more field in a joiner's replies.
