# KB1697: beside a slow clock, a pause made the times before it unrestorable

**Found by** a model-run tester of the fix for KB1521, which caused it. No release has it.

**How it showed.** One follower's clock was an hour slow, and the set was paused for 12 s. A restore to 5 s before the pause said that the clocks had gone back, though none had moved.

**Cause.** That member told the archiver a time that stands still while the others are silent. The archiver took that for a fall, and blamed the next outage in the log.

**Fix.** The member tells a median that goes on. Messages that waited through a pause can still make it too early for a moment, so the archiver also needs the first entry after the outage to bear the fall out.
One of 15 random faults still left a false doubt then. It is withdrawn once the time is back where it was (KB1698).

**What lost.** Telling no time while the readings are in doubt would hide a real setback, since the entry after the outage could arrive first.

**Tests.** `MajorityClock.TheMedianGoesOnBesideASlowClockWhileTheOthersAreSilent` and `ClockWitnessTest.AFallThatTheLogDoesNotBearOutIsNoSetback`.
