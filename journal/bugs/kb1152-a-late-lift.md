# KB1152: a failed finish could lift the next finish's block

**Found by** a model-run check before release 0.6.0.

A request to lift MongoDB's block was delayed until the next `finish` had passed, and MongoDB then took writes that no mirror carried. The command takes no
condition, so it cannot be fenced.

**Fix.** The next finish is fenced instead. Each attempt to lift is recorded and sent once, and no hold is sealed while one is unanswered. Clearing one flag on
any reply would be unsound, since a retry's reply says nothing of the first attempt. If the sender has died, the operator gives `--accept late-lift`. The
earlier test expected the second finish to pass meanwhile, and was replaced.

**Test.** `test_no_finish_passes_while_an_earlier_lift_may_arrive` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
