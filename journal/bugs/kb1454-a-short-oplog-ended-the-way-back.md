# KB1454: a short oplog ended the way back to MongoDB

**Found by** a model-run check of the new [holds](../design/who-owns-mirrored-data.md), before they were released.

A MongoDB member that had joined after the move came to lead. Its oplog did not reach back to the departure's hold, which then counted as lifted. No consent allowed the way back.

**Fix.** Such a hold is now kept as unproven, and `--accept unknown-block` makes it count again. A lift that the oplog does show still voids it.

**Test.** `test_an_operator_can_vouch_for_a_block_that_is_older_than_the_oplog` in `mirrors/test_giving_up.py`.
