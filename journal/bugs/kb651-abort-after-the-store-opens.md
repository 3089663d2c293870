# KB651: a disk error just after the store opened aborted the member

**Found by** an independent, model-run check of members under disk faults.

**How it showed.** A listing of `columns` failed at a start. The member ended with one of RocksDB's assertions, and did not log the error.

**Cause.** `Database`'s constructor threw after RocksDB had opened. No destructor ran, so RocksDB closed while its families' handles were alive.

**Fix.** A constructor that fails closes RocksDB as the destructor does.

**Test.** `FailedStartTest.AFailedListingIsReported`.

**Cost.** None.
