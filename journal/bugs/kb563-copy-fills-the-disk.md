# KB563: a copy whose log had filled the disk was never dropped

**Found by** an independent, model-run check of the core.

**How it showed.** A burst of 480 MB of log filled the 400 MB disk of a member that was copying a store of 28 MB. It never caught up, though the set was
then idle, and after a kill it could not start.

**Cause.** Each try resumed the same copy, whose log can only grow.

**Fix.** On a full disk, a copy is removed if its missing files would fit in the place of its log. A member that starts with under 4 MiB free
removes any partial copy first.

**Test.** `test_a_copy_whose_log_fills_the_disk_is_dropped` and `test_a_member_on_a_full_disk_drops_its_partial_copy_to_start`.

**Cost.** If another program fills the disk for a moment near the end of a copy, the copy can begin again.
