# KB1727: the last entries before a pause hid a setback

**Found by** a model-run tester of the fix for KB1521, of which it is a rest.

**How it showed.** Members froze in the midst of writes, and their fast clocks were put right meanwhile. A restore into the pause had 324 of 1,775 acknowledged writes, and exited with 0.

**Cause.** The first batch after the pause had the fallen time, and entries from before it. Their stamps were past the end of the fall, so the archiver forgot it before it came to the outage.

**Fix.** A stamp that is still in the future does not count as past the fall.

**Limit**, by reading. If the pause is as long as the setback, to within a second, the old stamps look current, and the fall can still be forgotten. One run that aimed at that noted the doubt.

**Test.** `ClockWitnessTest.AnEntryFromBeforeTheFallDoesNotPassIt`.
