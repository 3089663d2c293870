# KB1152: a failed finish can lift the next finish's block on MongoDB

This bug is open. A `finish` that fails asks MongoDB to lift its block. If that request is delayed until another `finish` of the mirror has passed, it lifts the new block. MongoDB then
acknowledges writes that no mirror carries. The late `finish` notices, and sets the block again within a few round trips. By reading, the block stays lifted if that process has died.

MongoDB's block has no name, and its command takes no condition, so the request cannot be fenced. Underway's blocks are named after their pause, and do not have this fault.

**Test.** `test_a_failed_finish_that_is_late_leaves_the_next_ones_block` in `known/test_mirrors.py` holds the request in a relay. It failed 20 times of 20 on three busy cores.
A script without the delay found the block in place.
