# KB373: a late leader kept choosing a successor that could not win

**Found by** an independent, model-run check of replication.

**How it showed.** Of five members, one was late with a unique index and one was down. The leader was cut off from all but the late one. The set took 1 to 4 writes in 40 s.

**Cause.** The late member had the longest log, and won. It handed over to the member that was cut off, which stood and got two votes. The late member won again,
and made the same choice.

**Fix.** A member remembers for a minute whom it handed over to. If it leads again it prefers one that it has not tried, and then the one that it tried longest ago.

**Test.** `ALateMemberThatIsElectedAgainTriesEachSuccessorInTurn` in `tests/unit/coordinator/coordinator_test.cc`. The finder's case ran twice with the fix. Each had
9,200 writes, one failed handover, and a longest gap under 3 s.

**Cost.** A second handover to the same member within a minute waits 1.5 s, so that the others can report.
