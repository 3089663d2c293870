# KB631: a handover from a lagging majority stopped all writes

**Found by** an independent, model-run check of the fix for KB610.

**How it showed.** As in KB610, but the slow member's store lagged, with syncs of 6 s. The leader handed over four times in 100 s, to a member whose
majority needed two copies. No write was taken for 35 s at a stretch.

**Cause.** The fix of KB610 covered only the rule for a slow majority. And the rule for a lagging one used a handover that waits for every commit.
The successor could commit nothing, so that handover never ended well, and it kept the other rule from acting.

**Fix.** Both rules now judge the members that a successor would gain, and use the handover that waits only briefly. The same run then kept its leader,
and the longest pause was 8.9 s, as with nobody to hand over to. That alone would stop writes for good if the store hung, since the others
can catch up only under the successor. So there are two more rules:

- After 10 s of unbroken refusals, the leader hands over anyway.
- A member that holds the log and has not applied it is no gain, so the successor does not give the lead back for it. Members pass on how much each has applied.

With syncs of 12 s the lead then went over, and came back once the store had caught up. The longest pause was 27 s, against 26 s under a leader that stayed,
but the set had no primary for up to 17 s of it. A wait of 30 s avoided that, and stopped writes for 43 s beside a hung store.

**Tests.** `LaggingMajority.*`.

**Cost.** If the store hangs and the successor does not reach that member, the handover comes after 10 s instead of 3 s. Writes then resumed after 22.5 s
instead of 14.1 s. Gossip has one number more for each member, which earlier releases ignore.
