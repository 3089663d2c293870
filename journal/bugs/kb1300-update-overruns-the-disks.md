# KB1300: one update ran past every line of the disks

**Found by** an independent, model-run check.

**How it showed.** An `updateMany` that made 183 MiB on disks of 260 MiB was acknowledged. The members then exited, and again at each start.

**Cause.** The leader asked whether the disks were full before it knew the size. Apply asked once for a whole batch, and took on a change that it could not flush. A
commit of a transaction never asked.

**Fix.** The leader and apply both check [room by bytes](../design/room-by-bytes.md). A commit that inserts or updates is refused on nearly full disks.

**Test.** `test_an_update_that_would_overrun_the_disk_changes_nothing`, `test_a_follower_waits_with_a_large_change_that_it_could_not_flush` and
`test_every_kind_of_write_gets_the_same_refusal` in `tests/e2e/disks/test_large_writes_on_small_disks.py`.

**Cost.** Sizes are counted before compression, so some writes that would have fitted are refused.
