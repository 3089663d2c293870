# KB1520: a restore to a time that only fast clocks had shown lacked later writes

**Found by** a model-run tester of the operator's tools.

**How it showed.** The clocks were an hour ahead for 3 s, and the set was lost within that hour. A restore to `latest` exited 0 with 1 of 101 documents.

**Cause.** A restore asked whether the clocks had come to its time again only if they had never shown it.

**Fix.** It always asks. Clocks that were wrongly set back as the archive ends look the same, so the error names the slices to leave out for that case. Where release 0.6.0
noted no true times, a time that was shown after a jump ahead is refused too.

**Test.** `test_a_time_that_only_a_fast_clock_has_shown_is_out_of_range`.
