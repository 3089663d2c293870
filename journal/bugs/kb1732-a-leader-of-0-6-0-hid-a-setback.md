# KB1732: a leader of 0.6.0 hid a setback from the archiver

**Found by** a model-run tester of the fix for KB1700, which by the code caused it. No release has the archiver's doubts.

**How it showed.** Fast clocks were put right in a short outage, and a member of 0.6.0 led after it. A restore into the outage had 36 of 109 acknowledged writes, and exited with 0.

**Cause.** That release's stamps stand at the old, fast time until the clock passes it. So the outage seemed to end in the future, and was passed over.

**Fix.** While stamps stand after an outage, the archiver remembers the fall. It judges the outage again when they go on.

**Limit**, by reading. Until then the doubt is not saved, so an archiver that stops meanwhile loses it.

**Test.** `ClockWitnessTest.StampsThatStandAfterAnOutageShowTheWholeSetbackOnceTheyGoOn`.
