# KB1091: a block that arrived late outlasted `abort`

**Found by** a model-run check before release 0.6.0.

If `run` died and its block arrived after the finish had failed, nothing lifted it. The request had no condition.

**Fix.** On Underway a block now replaces a reservation, so a late one fails. On MongoDB the request is recorded first, so `abort` knows the late block for its
own and lifts it.

**Test.** `test_a_block_that_arrives_after_its_finish_has_failed_is_void` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
