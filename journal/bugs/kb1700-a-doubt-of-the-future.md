# KB1700: an archiver that caught up over a jump made the future unrestorable

**Found by** a model-run tester of the fix for KB1521, which caused it. No release has it.

**How it showed.** While the archiver was away, the clock jumped a year ahead, the member restarted, and the clock was put right. Every time in the next year was then refused.

**Cause.** The archiver blamed the fall on every outage in the batch, also on one that began and ended on the fast clock.

**Fix.** An outage whose end is still in the future came before the fall, and is passed over. So no doubt reaches over a second past the set's present time. The first step after a start, which has no beginning, is passed over too.

**Test.** `ClockWitnessTest.AnOutageOnAFastClockPutsNoFutureTimeInDoubt`.
