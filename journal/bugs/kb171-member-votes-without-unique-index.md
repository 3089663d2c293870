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

**Any old disk.** That rule goes by the log, and by what one leader remembers. It missed a disk that was saved while its member was late, a leader
that had restarted (KB410) or was new (KB414), and a newer index (KB420). Now a follower that starts without a unique index says so, and has not caught
up until the leader answers (`src/raft/leader_indexes.cc`). If a majority is known to lack one (KB510), the leader withholds one
entry from it and orders a copy up to there. A holder that only reboots never asks, and a member that has caught up is never sent away. If the copy is
abandoned, the member builds the index instead. Release 0.5.0 never asks, and can be in the set. The older rule stays, since it spares a replay.
`test_a_majority_of_the_members_that_have_caught_up_has_the_index` failed without this, and five more tests of `StaleDisk` cover it.

Storing each index's position was rejected: it misses the disk that was saved late. So was keeping the member unverified until it has replayed, which would
delay every holder's vote. The simulator found two endless waits in the first draft: under a leader that lacks the index and does not hand over, and
after a copy so short that the leader never saw it.

**A member that is away** counted as a holder unless this leader had seen it lack an index. So a new leader took a late, paused member for one. It now counts only
if this leader has heard that it had its indexes. `test_a_majority_of_healthy_members_has_a_unique_index_after_a_late_one_was_paused` failed without this. A late member
that restarts just after a failover may therefore copy a store where it would have built the index.

**Limits.** The index can still be on a minority for a while, if a copy for it is given up, or a leader without it does not hand over within 3 s. Inserts then go on
while any holder is in reach, since the leader [borrows the index](../design/borrowed-indexes.md).

**Tests.** `test_a_set_that_grows_keeps_a_unique_index_on_a_majority` and `test_inserts_go_on_when_the_leader_dies_after_a_follower_was_wiped`
failed without the fix. `Membership.AJoinerGetsItsVoteOnceItHasTheUniqueIndexes` covers the promotion, and the simulator has both paths.

**Cost.** Such a member copies a small store where it replayed a small log. A joiner that still has to build gets its vote later, and `member add`
says so after 30 s. One more field in a joiner's replies. A late member that restarts catches up about half a second later, or 3 s later if another is away.
