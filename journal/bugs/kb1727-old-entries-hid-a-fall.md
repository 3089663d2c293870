# KB1727: the last entries before a pause hid a setback

**Found by** a model-run tester of the fix for KB1521, of which it is a rest.

**How it showed.** Members froze in the midst of writes, and their fast clocks were put right meanwhile. A restore into the pause had 324 of 1,775 acknowledged writes, and exited with 0.

**Cause.** The first batch after the pause had the fallen time, and entries from before it. Their stamps were past the end of the fall, so the archiver forgot it before it came to the outage.

**Fix.** A stamp that is still in the future does not count as past the fall.

**A pause as long as the setback**, to within a second, made the old stamps look current, and the fall was still forgotten. With slow syncs, which put the entry from before the pause in a batch of its own,
the restore exited with 0 in three runs of three. Now a fall is kept until the log has had an outage, a setback or a leap, until it is undone, or until the stamps are 5 s past it. That only keeps a fall longer, and
only while the set's clock stays fallen, so right clocks gain no doubt. `test_a_setback_as_long_as_its_pause_is_not_hidden_by_the_last_write_before` shows it.

**Still open for a member of 0.6.0.** It logs no pause and tells no time, so a setback in a pause looks like a member that lags. A restore into such a pause lacked an acknowledged write. `tests/known/test_doubted_outages.py`
keeps the case. A slew has the same limit ([KB1725](kb1725-slow-clocks-put-right-in-steps.md)).

**What failed for that.** The first entry after 4 s of silence from such a member was taken for the end of an outage. That test then passed. But with right clocks, a pause of 8 s with a write in flight made the time before
the pause unrestorable, since that write arrives late and looks like a fall. A refusal in plain use, before every such pause, is the more frequent harm, so it was undone.

**Test.** `ClockWitnessTest.AnEntryFromBeforeTheFallDoesNotPassIt`.

A set of three had one more cause, [KB1805](kb1805-a-fall-told-after-its-outage.md).
