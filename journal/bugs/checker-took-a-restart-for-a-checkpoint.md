# The fault suite took a restart for a checkpoint

**Found by** CI. `test_transfers_balance_under_overload` failed once with "job 69 scans again what it had saved", at that job's second
restart: 115 documents done, and 48 redone by both restarts together.

**Cause.** The checker infers a checkpoint from a fall in `checkpointAgeSeconds`, and then takes as saved what had been scanned when the
checkpoint before it ended. The age also falls across a restart, as it did in many recorded restarts. Whatever was scanned while the last
save was under way then counted as saved, and the next restart seemed to lose it.

That run's record was not kept, so this rests on its figures. The job scanned about 30 documents a second and saved every 2 s, so it had made
one checkpoint with work in it. Losing that would have redone over 67 documents, not 48. In 24 more runs the alarm did not return: it
needs a slow save and two restarts in one scan. But at 2 of those runs' 581 restarts the old checker took more for saved than the
restart itself showed, and the new one at none.

**Fix.** A fall in the age across a restart no longer counts as saving documents. Every other inference stays.

**Test.** `test_a_restart_saves_nothing_of_the_run_before_it` requires both that the false alarm is gone, and that one more redone
document is still reported.
