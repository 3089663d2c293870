# KB535: a store that 0.5.0 rebuilt makes its own log pass for another set's

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** A member whose log began on this release went back to 0.5.0, lost its store, rebuilt it there, and was upgraded again.
It saved its log as `damaged/log.other-set` and copied a store. No write was lost.

**Cause.** The fix of KB451. A log that began with an id expects its store to list it, and 0.5.0 writes no such list.

**Fix.** None, and none was tried; the bug is open. Such a store has the same marks as another set's store of 0.5.0, so accepting it would
bring back KB451, which loses writes.

**Test.** `test_a_store_that_an_earlier_release_rebuilt_fits_its_log` in `tests/known/test_volumes.py`, which is expected to fail.

**Cost.** One needless copy, and a folder to remove by hand.
