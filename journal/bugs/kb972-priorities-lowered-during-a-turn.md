# KB972: priorities that were lowered during a turn left a collection unserved

**Found by** an earlier model-run check.

**How it showed.** During a turn in place, the third member got priority 0 and the leader died. Only the migrating member could lead, and it could not
serve the collection.

**Cause.** The rule that two others may lead was checked only when a turn began.

**Fix.** While a voter is aside, the leader [refuses](../design/judging-changes-of-members.md) a change that leaves fewer than two working members
that may lead.

**Tests.** `test_the_leader_keeps_a_successor_during_a_turn`, which wants a write within 8 s while the migrating member's disk hangs. The older `test_a_paused_turn_ends_if_no_other_member_may_lead` used the change that is
now refused, so it reaches the same state by two deaths in a set of five.
