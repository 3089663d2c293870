# KB1786: a setback of members of 0.6.0 is missed if the archiver fetches it later

**Found by** the fixer of KB1800. **Open.**

**How it shows.** The archiver is away. The clock of a member of 0.6.0 jumps 12 s ahead and is put right. A restore to that moment exits with 0, and lacks an acknowledged write.

**Cause.** That release notes no setback in its log. Its stamps only stand still, which shows when a running archiver saves several slices with one time.

**Why it is open.** In the test, the log has a step of 12 s and then two entries with one stamp. A pause of 12 s that is followed by two writes in one millisecond leaves the same log, so refusing one refuses the other.
Counting the entries that share a stamp would catch a setback under many writes, but a busy set also logs many in a millisecond. That was weighed and not tried. Members of 0.6.1 note each setback.

**Test.** `tests/known/test_archives_of_0_6_0.py`.
