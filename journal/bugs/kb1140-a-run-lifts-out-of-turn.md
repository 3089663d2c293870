# KB1140: a run that stood still lifts another mirror's block on MongoDB

This bug is open. It breaks P12, and was found by reading the fix of [KB1150](kb1150-one-block-for-two-mirrors.md).

Two mirrors with `--db` leave one MongoDB set. The first one's `run` is frozen in its pause, so its `finish` fails, lifts the block and gives up the turn. The second mirror finishes.
When the first `run` wakes, it lifts the block once more, in case its own request had arrived late. `ReleaseSource` does that without the turn, and MongoDB's block has no name.
So the second database takes writes in both sets from then on.

On `98d2e44c` that showed in 3 runs of 3. If the `run` woke before the second `finish`, the block stayed, in 3 runs of 3.

Taking the turn before that lift would not be enough, since the second mirror has given the turn up by then. The source would have to record whose block stands. That was not tried.

**Test.** `test_a_run_that_stood_still_leaves_another_mirrors_block` in `known/test_mirrors.py`.
