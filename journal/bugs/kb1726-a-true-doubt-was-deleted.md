# KB1726: a true doubt was deleted when the clocks went ahead again

**Found by** a model-run tester of the fix for KB1698, which caused it. No release has it.

**How it showed.** Fast clocks were put right in an outage, and were soon fast again for 4 s. The archiver's own clock was 2 s off. A restore into the outage had 35 of 108 acknowledged writes, and exited with 0.

**Cause.** The archiver took any return of the clocks for proof that they had only lost time in the outage.

**Fix.** That part of the fix for [KB1698](kb1698-lost-time-taken-for-a-setback.md) is undone, since a refusal is the lesser harm. Only a late read withdraws a doubt ([KB1725](kb1725-slow-clocks-put-right-in-steps.md)).

**Cost.** KB1698 is open again.

**Test.** `ClockWitnessTest.ClocksThatLeapAheadAgainRefuteNothing`.
