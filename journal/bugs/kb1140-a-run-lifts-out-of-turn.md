# KB1140: a run that stood still lifted another mirror's block

**Found by** a model-run check before release 0.6.0.

Two mirrors left one MongoDB set. The first one's `run` was frozen in its pause, its `finish` failed, and the second mirror finished. When the `run` woke it
lifted the nameless block, in 3 runs of 3.

**Fix.** A mirror now gives up only its own hold, and the mode goes off only with the last hold. Taking the turn to pause before the lift would not have been
enough, since the second mirror had given the turn up.

**Test.** `test_a_run_that_stood_still_leaves_another_mirrors_block` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
