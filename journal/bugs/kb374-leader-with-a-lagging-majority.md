# KB374: a leader whose only majority had a stalled store or a slow disk stayed

**Found by** an independent, model-run check of the core.

**How it showed.** The leader of five was cut off from two members, and a third's store hung. Once that one was 128 MiB behind, no write was
taken in 40 s, though three well members reached one another.

**Cause.** The leader refused writes because its majority lagged. So no entry waited, and every rule that replaces a leader needs one that does.

**Fix.** Members already tell one another whom they do not hear. After 3 s of such refusals, the leader hands over to a follower that has a majority
with members that the leader does not reach. It is an ordinary handover, so consensus is unchanged.

**The second half.** If that follower's log was slow and not stopped, the leader still stayed, and writes went at its pace: 52 in 40 s with syncs
of 1.5 s. Entries committed, and the leader could not tell that from a set that is slow everywhere, which must keep its leader.

**Its fix.** Members now also tell one another how long a sync takes. The leader hands over if its majority needs 50 ms, a member in its reach is
four times as fast, and a follower has a majority without the slow ones. Three things were not obvious:

- A member that is cut off syncs nothing, so its disk is unknown. It is taken to be fast, and tries grow rarer while the same members stay out of touch.
- An ordinary handover waits for every entry to commit, and gives up after 1.6 s, which two slow syncs outlast. This one waits 0.8 s and then asks a
  successor that holds the whole log. The rules for votes and commits are unchanged.
- In a set of three, the slow member may be the only one that reaches both others. It then leads, since a leader commits without its own disk.
  With syncs of 2 s or more it counts as stuck and cannot, so no member can do better and the leader stays.

With syncs of 0.08 to 1.5 s, sets of three and five were back at full speed 2 to 5 s after the cut. Sets that were slow everywhere kept their leader.

**Tests.** `Replica.ALeaderWhoseOnlyMajorityLagsYieldsToOneThatReachesMore`, `tests/e2e/test_slow_majority.py`, `SlowMajority.*`,
`Health.ALeaderWhoseCommitsAreSlowYieldsWithoutThemAndLosesNone`, and `tests/sim/slow_majority.cc`. That trial first ran under
the simulator's shortened timeouts too, and failed about once in 1,000 runs. By those timeouts its slow disks were stuck, and a pause of apply lasted
an election, so other rules changed the leader. Until KB610 it then ran only under the server's own timeouts. One run in 30,000 still
failed, when the successor did not apply its first entry for an election timeout and yielded too. So the trial also leaves out the random pauses of apply.

**Cost.** One change of leader, after which drivers retry the writes that had not committed. Gossip has one more number, which 0.5.0 ignores; the
second fix acts only if every voter in the leader's reach sends it. Each sync of the log reads the clock once more.

**What is left.** The leader stays if the only member that reaches both sides is late with an index (KB512), or takes 2 s a sync.

- Letting a late member take over if its own disk is fast was tried, on three members whose leader took 0.3 s a sync. The late one then chooses its own
  successor, by indexes and not by disks. With a plain index it gave the lead back, for no gain. With a unique one the lead reached the fast side
  after four changes, a pause of 1.9 s and a failed insert. Without the change the longest pause was 0.5 s, and none failed. So it was undone.
- A member whose sync takes 2 s does not stand, and as leader it yields. It cannot be told in time from one whose disk hangs.
  Handing over to it anyway was tried, on three members. With syncs of 2.2 s, writes ran at full speed for about 2 s. The leader then changed again,
  and none was taken for 6 s, against about 2 s between writes without the change. With syncs of 3 s it never took over. So that was undone too.

`tests/known/test_late_bridge.py` shows the first.
