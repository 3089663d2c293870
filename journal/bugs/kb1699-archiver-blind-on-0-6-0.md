# KB1699: an archiver that read from a member of 0.6.0 saw no setback

**Found by** a model-run tester of the fix for KB1521, of which it is a rest.

**How it showed.** Fast clocks were put right during an outage. A restore to a time in it had 36 of 108 acknowledged writes, and exited with 0.

**Cause.** That release does not tell the set's time, so the archiver measured nothing.

**Fix.** The member's newest stamp stands in for that time. This had lost at first, because a follower that lags looks like a clock that went back. But such a doubt is now withdrawn when the follower catches up (KB1698).
Choosing an upgraded member lost, since there may be none, and the old one may be the first to serve after the outage.

**Cost.** While the archiver reads from a member of 0.6.0 that lags, the moments before a change of leader can be refused.

**Test.** `ClockWitnessTest.TheStampsOfAMemberThatTellsNoTimeShowASetbackToo`.
