# KB1598: a `$out` onto a collection that a mirror leaves out gets error 371, if it began before the block

A model-run test of the fix for [KB1536](kb1536-a-targets-own-out-was-refused.md) found it. This bug is open.

**How it showed.** A `$out` onto the new set's own collection was running when a way back finished, and failed. The way back had also created its temporary collection in the old set, to copy it.

**Cause.** `CreateUnfinished` puts the destination's checksum into the name only if a block exists by then, and a source has none until the pause.

**No fix was tried.** Naming the destination in every case is left to try.

**Test.** `test_a_way_back_leaves_out_a_running_out_onto_the_new_sets_own` in `tests/known/test_mirrors.py` shows the copied temporary collection, which needs no race with the finish.
