# KB1150: a failed finish lifted the block on which another had passed

Two mirrors with `--db` left one MongoDB set, and their pauses overlapped. The first set MongoDB's only block. The second found it there, and passed. The first then failed,
because its `run` was killed, and lifted the block for good. The second database so took writes in both sets, in 3 runs of 3. Without the kill it did not.

| Option | Outcome |
|---|---|
| List the block's holders in the source, and let the last one lift it | Not built. A finished mirror holds it for good, so after an operator had lifted it by hand, no failed finish would ever lift it again |
| Let the mirrors of one MongoDB pause in turn, by one record in the source | Chosen, in `19469b71`. The existing rules are right for pauses that do not overlap |

A `finish` that finds the turn taken fails, and must compare again. A turn ends with the pause or at `abort`. If the source is down just after a finish has passed, `finish` waits for
it before it reports, although the target is open by then. If it gives up, the turn stays taken until that `finish` is repeated.

**Test.** `test_the_mirrors_of_one_mongodb_pause_in_turn`, which failed before the fix. [Holds](../design/who-owns-mirrored-data.md) have since replaced the turn, and the
test is now `test_a_pause_on_mongodb_leaves_the_block_of_one_that_passed_meanwhile`.
