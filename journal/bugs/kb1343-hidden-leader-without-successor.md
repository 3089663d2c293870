# KB1343: the leader could be hidden while nobody could take over

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With one voter down and one at priority 0, `member set LEADER --hidden` succeeded, and drivers found no primary.

**Cause.** Only changes of voters were judged.

**Fix.** [One function](../design/judging-changes-of-members.md) judges changes of placement too, after a roll call.

**Tests.** `test_the_leader_is_not_hidden_while_nobody_can_take_over`, and the simulator's `CheckChangesOfMembers`.
