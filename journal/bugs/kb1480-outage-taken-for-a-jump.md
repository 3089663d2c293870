# KB1480: a later setback spoilt a restore to a time in an outage

A model-run tester of the fixes for archives found it. The fix of KB1321 caused it. The restore exited with 0, and had writes that began after its time.

Any step of over 5 s was taken for a jump of the clock, so the place where a wrong clock later showed the time won. A step now counts as a jump only if one leader made it, and a setback of the same size, within 3 s, followed.
Otherwise the restore is refused. `test_an_outage_is_not_taken_for_a_jump_that_a_setback_undid` shows the fix.

A set that was frozen with no election for just as long as a later setback still passed for a jump. Now a leader that has logged nothing for 4 s by its steady clock first logs a tick with
a late stamp, which a restore takes for an outage. The next entry has the same stamp, so no time is lost to restores, and no format changed.
`test_a_freeze_is_not_taken_for_a_jump_that_a_setback_undid` shows that.

A freeze that stops the steady clock too, as that of some virtual machines does, leaves the very readings of a jump. The archiver [sees the difference](../design/archiver-as-witness.md) by its own
steady clock, and notes the step. `test_nor_is_a_freeze_that_the_steady_clock_partly_missed` shows that.

**It is still open if no archiver ran** through the freeze. The log of such a freeze and a later setback of its size is then equal to that of a jump that was undone. Refusing both would
refuse a year of restores after clocks were a year ahead for a moment. `tests/known/test_unseen_setback.py` keeps the case.
