# KB1574: after a pause, a leader with a slow clock dated writes too early

**Found by** a model-run tester of the fixes for clocks. It is also in 0.6.0.

**How it showed.** The leader's clock was a day slow, and the members froze for 6 s. A restore to the middle of the freeze had a `deleteMany` that began 3 s later.

**Cause.** Such a leader's best guess of the time stops a second after it last heard the others, just as its stamps do, so they passed for exact.

**Fix.** A stamp is late if it trails the others' clocks as the steady clock has carried them on.

**Test.** `MajorityClock.AfterAPauseTheStampOfASlowClockIsLate`.
