# KB1704: a plain pause sometimes made the times before it unrestorable

**Found by** a model-run tester of the fix for KB1521, which caused it. No release has it.

**How it showed.** With every clock right, 7 of about 150 pauses of all members put the same span before the pause in doubt for good.

**Cause**, by reading. A resumed member first hears the messages that waited, and takes them for slow clocks. The archiver believed the one time that it then told.

**Fix.** Those of [KB1697](kb1697-a-pause-taken-for-a-setback.md) and [KB1698](kb1698-lost-time-taken-for-a-setback.md). With them, 101 such pauses in sets of three and five left no doubt.

**Tests.** `ClockWitnessTest.AFallThatTheLogDoesNotBearOutIsNoSetback` and `AMemberThatOnlyLaggedLeavesNoDoubt`.
