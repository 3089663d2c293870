# KB1598: a `$out` onto a collection that a mirror leaves out gets error 371, if it began before the block

A model-run test of the fix for [KB1536](kb1536-a-targets-own-out-was-refused.md) found it.

**How it showed.** A `$out` onto the new set's own collection was running when a way back finished, and failed. The way back had also created its temporary collection in the old set, to copy it.

**Cause.** `CreateUnfinished` put the destination's checksum into the name only if a block existed by then, and a source has none until the pause.

**Fix.** From set version 8 the name always has that checksum. A leader of release 0.6.0 would not know such a name for a result's, so an earlier set version keeps the old rule.

**Test.** `test_a_way_back_leaves_out_a_running_out_onto_the_new_sets_own` in `mirrors/test_others_data.py`.
