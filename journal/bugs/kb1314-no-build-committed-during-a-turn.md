# KB1314: during a turn in place, one follower's death stopped every build

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** `createIndexes` hung on every collection, while both living members listed it as `waiting`.

**Cause.** The member that is aside shows as recovering, so the leader dropped its reports, and with them its votes.

**Fix.** A fresh report from a voter that is aside counts for votes and for `commitQuorum`. It still does not count among those that serve, or that a
migration awaits.

**Tests.** `test_other_builds_commit_with_the_vote_of_the_member_that_is_aside`.

**Not covered.** The member must have room for the build. A build of the migrating collection still waits for the turn, since no second whole copy is
in reach.
