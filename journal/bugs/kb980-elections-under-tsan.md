# KB980: a new set changed its leader under the thread sanitizer

**Symptom.** Three times in tests under the thread sanitizer, a healthy leader was silent for over 0.8 s just after its set was founded, and a test met an unplanned election.
It was first put down to a full machine, but the release and ASan runs, with five times the tests, never showed it.

**Cause.** Sampling a leader's threads showed the consensus thread asleep in `pthread_create`, while a flush thread ran for 200 to 300 ms. That thread had freed the first memtable,
which is a suppressed report. To match a suppression the sanitizer must name the frames, and the first time it reads the symbols of the whole program, with its registry of threads locked.
The consensus thread starts a thread to save its set's id at about that moment.

**Fix.** Under that sanitizer, `serve` loads the symbols before it starts any member. With sixteen sets at a time on ten busy cores, the leader changed within 2 s of the start in 12 of 137 sets before, and 1 of 108 after.
The remainder is the reading of each source file's debug data at its first report.

**Rejected.** Longer election timeouts under the sanitizer would change the timing of the fault tests. Without debug data, the suppressions cannot see inlined frames.
