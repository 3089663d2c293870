# KB1698: clocks that lost time in an outage made the times before it unrestorable

**Found by** a model-run tester of the fix for KB1521, which caused it. No release has it.

**How it showed.** Right clocks stood still for 15 s, as in suspended machines, and were then stepped forward. A restore to the 15 s before the outage was refused for good.

**Cause.** At the end of the outage that looks just like fast clocks that were put right, and the archiver never withdrew a doubt.

**Fix.** It removes the doubt if the set's clock makes up the fall within an hour. It keeps it if the fall ended at the time of its own wall clock, since that was a correction, and the clocks have gone wrong again.

**What lost.** Asking that its wall clock agree with the time that came back would make the fix depend on that clock, which need not be right.

**Limits.** An archiver that restarts before the clocks are stepped leaves the doubt, and the manual says how to delete it. If its own clock is wrong, and a majority's clocks are fast, are put right in an outage, and are
as fast again within the hour, it withdraws a true doubt. It sees the same in both cases.

**Tests.** `ClockWitnessTest.ClocksThatMakeUpTheTimeRefuteTheDoubt` and `ClocksThatWerePutRightAndGoWrongAgainRefuteNothing`.

**Undone.** That limit was a wrong restore ([KB1726](kb1726-a-true-doubt-was-deleted.md)), so only a late read withdraws a doubt now, and this bug is open again. `tests/known/test_doubted_outages.py` keeps it, in place of the first test above.

**Why no fix exists.** Clocks that lose time in an outage and are then stepped forward give the archiver the same readings as fast clocks that are put right in it and go ahead again. Only its wall clock differs, and that need not be right.
The second case must be refused. `archive status` now lists the times in doubt ([KB1785](kb1785-status-listed-times-in-doubt.md)).
