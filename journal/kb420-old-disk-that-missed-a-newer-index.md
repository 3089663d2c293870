# KB420: an old disk is replayed if its member missed a newer unique index (open)

**Found by** an independent, model-run check of the fix for KB414.

**How it showed.** One of three members was late with a unique index. A holder stopped, a client set `prepareUnique` on another index, and the holder
returned on a disk older than the first. It was healthy without that index, so one crash held inserts, as in KB171. Nothing was lost.

**Cause.** The leader knows only the newest unique index's position. Since KB414, it orders no copy for a member whose log never reached that.

**Fix.** None was tried. `Peer::On(AppendRefusal)` should skip the copy only if `shared >= min(unique, ever_matched_)`. The fix for KB414 stays,
since that bug stopped the whole set.

**Test.** An expected failure in `tests/known/test_old_disk_after_restart.py`.
