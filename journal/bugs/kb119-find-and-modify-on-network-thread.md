# KB119: a `findAndModify` of over 16 KiB with a projection ran on a network thread

**Found by** an independent, model-run check of the clients.

**How it showed.** Other clients' `hello` waited up to 5 s, for the whole write.

**Cause.** The projection was checked in a pool, which marked the operation as long. Back on the network thread it kept the mark, so nothing
moved the write off it.

**Fix.** The mark is cleared on the way back.

**Test.** `test_a_long_find_and_modify_with_a_projection_leaves_the_network_thread`. **Cost.** None.
