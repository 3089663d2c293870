# KB1703: after members returned with slow clocks, a restore into the outage had later writes

**Found by** a model-run tester of the fix for KB1521, whose mirror image it is.

**How it showed.** Clocks were right before an outage, slow at the restart, and put right 5 s later. A restore to a time in the outage exited with 0, and had up to 48 writes that began 6 s or more after it.

**Cause.** The archiver doubted only the times that were passed twice if the clocks were right after the outage.

**Fix.** When the clocks leap forward and so undo the fall (KB1698), they were slow since the outage. The archiver then notes the times from the outage's start to the leap's end, and a restore refuses them.

**What lost.** Noting both sides at once would refuse the times just after every true correction, which `test_clocks_that_are_put_right_in_a_long_outage_leave_only_their_error_in_doubt` restores.

**Limits.** Until the clocks are put right, the archiver sees the same as after a true correction, and so does not refuse. The same holds if that takes over an hour, or if it does not run throughout. `tests/known/test_unseen_setback.py` keeps that case.

**Tests.** `ClockWitnessTest.ClocksThatLeapBackToTheRightTimePutTheOutageInDoubt` and `AMemberThatOnlyLaggedLeavesNoDoubt`.

**Not fixed.** The random run that first showed the bug still did so once after the fix, beside a running archiver. All clocks were 3 s slow for 2 s, just after a change of leader and while the followers were paused. A restore to a time in
that election had 22 or 23 later writes. The archiver had noted no doubt for it. The cause was not traced.

**Later.** [KB1725](kb1725-slow-clocks-put-right-in-steps.md) and [KB1730](kb1730-an-outage-doubted-too-late.md) narrowed the limits.

**Without an archiver.** Clocks that return slow by more than the outage lasted do leave a trace: the log has a setback, and then a leap over the stamps that stood. The restore never looked at a setback that ended
before its time. It now refuses the times in such a leap, if the clock was over a second behind the stamps. `test_an_outage_that_ended_on_a_far_slower_clock_is_in_doubt` failed before. The cost is that an outage is refused too
if it begins while a corrected fast clock has not yet come to its old stamps, and ends after them.

**Why the rest has no fix.** Take an outage of 12 s from which clocks return 11 s slow, and are put right after a write. Take an outage of 1 s with right clocks, then that write, and then a freeze of 11 s that stops the steady
clock too. Their logs are equal, and a time 6 s in is before the write in one and after it in the other. Refusing every step of the clock would not be enough, since the slow clocks may be slewed, or put right in a second outage. That log
equals one of two plain outages. The expected failure now has clocks that are 11 s slow, in place of an hour.
