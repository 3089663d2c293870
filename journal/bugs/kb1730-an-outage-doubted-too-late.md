# KB1730: an outage was doubted only once the slow clocks were put right

**Found by** a model-run tester of the fix for KB1703, of which it is a rest.

**How it showed.** Members returned 12 s slow. If the archiver restarted, was paused or ended before they were put right, a restore into the outage had 54 or 55 later writes, and exited with 0.

**Cause.** The doubt of the outage itself waited in memory for the correction.

**Fix.** It is saved at the fall, if the set's time is then behind the archiver's wall clock. It ends no later than that clock's time.

**Cost.** If the archiver's own clock is fast, a true correction in an outage also puts that outage in doubt, and up to the size of the correction after it.

**Still open.** An archiver that is paused until the clocks are right sees no fall. One whose clock is slow with the members' sees a true correction, and doubting those would refuse the times after each of them.

**Narrowed.** Clocks that return slow by over a second more than the outage lasted, and are stepped, now show in the log itself ([KB1703](kb1703-slow-clocks-after-an-outage.md)). For the rest, an archiver that is paused throughout has
only the log, so that entry's proof holds. One whose clock is slow with the members' has the same readings as one whose clock was fast with theirs and was put right.

**Tests.** `ClockWitnessTest.ClocksThatReturnBehindTheArchiversPutTheOutageInDoubtAtOnce`. `tests/known/test_doubted_outages.py` keeps the paused archiver.
