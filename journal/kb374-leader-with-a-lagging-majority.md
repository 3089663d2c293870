# KB374: a leader whose only majority had a stalled store stayed, and refused every write

**Found by** an independent, model-run check of the core.

**How it showed.** The leader of five was cut off from two members, and a third's store hung. Once that one was 128 MiB behind, no write was
taken in 40 s, though three well members reached one another.

**Cause.** The leader refused writes because its majority lagged. So no entry waited, and every rule that replaces a leader needs one that does.

**Fix.** Members already tell one another whom they do not hear. After 3 s of such refusals, the leader hands over to a follower that has a majority
with members that the leader does not reach. It is an ordinary handover, so consensus is unchanged.

**What remains.** If that follower's log is slow and not stopped, the leader stays, and writes go at its pace: 52 in 40 s with syncs of 1.5 s.
The leader cannot tell that from a set that is slow everywhere, which must keep its leader though a member is cut off. No fix for it was tried.
`tests/known/test_slow_majority.py` shows it with syncs of 0.25 s. With syncs of 3 s the leader is replaced.

**Test.** `Replica.ALeaderWhoseOnlyMajorityLagsYieldsToOneThatReachesMore`.

**Cost.** One change of leader, while writes are refused anyway.
