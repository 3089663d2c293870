# KB434: commitQuorum counted a member that had lost the index

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A follower returned on a disk from before an index. While it recovered, `createIndexes` with `votingMembers` succeeded at once,
12 s before that member had the index.

**Cause.** The leader counted each member's latest report, and a member that recovers sends none.

**Fix.** A member that is seen to recover counts again only after its next report, and no report from before its last verification counts.
A member that reported the index and is merely down still counts. Otherwise a repeated `createIndexes` would hang through every outage.

**Test.** `test_a_member_that_has_lost_its_disk_counts_only_once_it_has_the_index_again` failed without the fix.

**Cost.** A `commitQuorum` above a majority may wait for a restarted member to recover, even if its disk is whole.

**The rest.** A member that was down still counted, though its disk might be gone. A member now counts only while it is in reach, and by a report that came
after the request. `test_a_member_that_is_away_does_not_count_since_it_may_have_lost_its_disk` failed without this. So a repeated `createIndexes` with such a quorum takes up to a second, and
waits through an outage until its `maxTimeMS`.
