# KB1521: a restore to a time in an outage ended where a fast clock had shown that time

**Found by** a model-run tester of the operator's tools.

**How it showed.** The restore exited 0 with 1 of 101 documents. The same tester saw restores end a few seconds early just after clocks were put right.

**Cause.** A long step over the time was taken for a jump with no proof, if a showing came before it. And the time could really lie between the two entries of a setback,
where the clock does not pass it at all.

**Fix.** A later step is a jump only if one leader made it without a pause and it ends the setback, or if it is over a year long, as after a boot in 1970. A showing is also
in doubt if a setback ends within 5 s after the time, or within the outage that an earlier jump implies, unless the clock jumped ahead in between.

**Test.** `test_a_time_in_an_outage_is_not_where_a_fast_clock_showed_it`.

**Cost.** If clocks were wrongly set back and a restart put them right, the times that the setback spanned are refused for good.

**Just after clocks are put right.** A lower reading of another member's clock is believed only after 2 s, since its message may have been delayed. Meanwhile the set's time was a second
ahead, and passed for exact. Such entries are now marked late. `MajorityClock.TheTimeIsInDoubtUntilClocksThatWentBackAreBelieved` shows that.

**It is still open** if clocks that are ahead are put right during an outage that outlasts their error. The argument that no fix exists ran as follows.
In one history the clock is 10 s ahead for a write, and is put right while the set is
down for 11 s. In another, a paused virtual machine resumes after 10 s with a right clock, takes the write and is down for 1 s. Their logs and their clocks from then on are the same, and the
write is before the time in one and after it in the other. `tests/known/test_unseen_setback.py` keeps the case.

**That argument is not sound,** as an independent, model-run review showed. P11 lets a restore fail, so two equal logs only show that both must be refused. Nor are the histories equal for the archiver,
which in the test has a right clock and gets an entry that is stamped 10 s ahead.

**Left to try.** Record that difference, and refuse the times that it spans. Only an archiver that was away, or has the same wrong clock, would remain.
