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
