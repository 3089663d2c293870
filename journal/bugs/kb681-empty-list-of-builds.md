# KB681: an empty `BUILT` ended every start

**Found by** an independent, model-run check of the fixes to the store.

**How it showed.** With `BUILT` cut to 0 bytes, each start exited with "pread offset 0 len 0: Success". Release 0.5.1 starts and builds again.

**Cause.** RocksDB reports a read of no bytes as an I/O error. Since the fix of KB650, such errors are no longer taken for damage.

**Fix.** `FileReader::Read` returns at once if it is asked for nothing.

**Test.** `FailedStartTest.AnEmptyListOfBuildsIsRemoved`.

**Cost.** None.
