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

**Clocks that are put right during an outage that outlasts their error** leave no trace in the log. That was first called unfixable, but an independent, model-run review noted that
the archiver sees more than the log. It now [watches the set's clock](../design/archiver-as-witness.md), and the restore refuses the times that the clock passed twice.
The tests are `test_clocks_that_are_put_right_in_a_long_outage_leave_only_their_error_in_doubt` and `test_a_jump_that_the_archiver_reads_only_after_an_outage_is_in_doubt`.

**It is still open if no archiver ran** from before that outage until after it. Take a set whose clocks are 10 s ahead, and are put right in an outage of 11 s. Take another whose clocks are right,
and that does the same 10 s later and is down for 1 s. Their logs, and their clocks from then on, are equal, and nothing else saw them. So a restore must answer or refuse alike in both.
The error can have any size, so refusing means refusing every time before every unwatched outage, which is the main use of an archive. `tests/known/test_unseen_setback.py` keeps the case.
