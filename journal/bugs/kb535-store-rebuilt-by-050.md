# KB535: a store that 0.5.0 rebuilt makes its own log pass for another set's

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** A member whose log began on this release went back to 0.5.0, lost its store, rebuilt it there, and was upgraded again.
It saved its log as `damaged/log.other-set` and copied a store. No write was lost.

**Cause.** The fix of KB451. A log that began with an id expects its store to list it, and 0.5.0 writes no such list.

**Tried and failed.** The bug is open. Release 0.5.0 can rebuild a store only from a log that still has its first entry, so such a log was made to accept
a store without a list. The test below then passed. But so did another set's store of 0.5.0: the member led without one of its 50 acknowledged
documents, and with one of the other set's. The two stores have the same marks, and KB451 is the worse bug, so the change was undone.

**Test.** `test_a_store_that_an_earlier_release_rebuilt_fits_its_log` in `tests/known/test_volumes.py`, which is expected to fail.

**Cost.** One needless copy, and a folder to remove by hand.

**In 0.6.0.** A member of 0.5.0 can no longer run in the set, and a store that 0.6.0 rebuilds has its [history id](../design/history-id.md).
