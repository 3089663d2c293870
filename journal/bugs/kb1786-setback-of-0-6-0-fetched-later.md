# KB1786: a setback of members of 0.6.0 is missed if the archiver fetches it later

**Found by** the fixer of KB1800. **Open.**

**How it shows.** The archiver is away. The clock of a member of 0.6.0 jumps 12 s ahead and is put right. A restore to that moment exits with 0, and lacks an acknowledged write.

**Cause.** That release notes no setback in its log. Its stamps only stand still, which shows when a running archiver saves several slices with one time.

**Why no fix is possible.** Two histories were run on a member of 0.6.0, with the archiver away. Each has one term, no noted setback, no late stamp and no note in `doubts/`.

| History | Stamps, in ms from its start | A restore to 1,000 ms must |
| --- | --- | --- |
| The clock jumps 12 s ahead, a write is acknowledged, and the clock is put right | -7, 12003, 13177, 14181 | have the write |
| The clock is right. The member is paused for 12 s, and writes are sent 2 s into that | -4, 12010, 13014, 14016 | lack the writes |

They differ only by when the idle ticks fell. So a rule that refuses the first also refuses the times in a plain pause of such a member, with right clocks. A second write while the stamps stand does not tell them apart either. It gave two
entries with one stamp (12007, 12007), and so did one of six runs of two writes that waited through a pause.

Counting the entries that share a stamp could catch a setback under many writes, but not these, and a busy set also logs many in a millisecond. That was not tried. Members of 0.6.1 note each setback.

**Test.** `tests/known/test_archives_of_0_6_0.py`.
