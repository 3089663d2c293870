# KB1205: a write could copy an error's text while RocksDB freed it

**Found by** reading RocksDB after a report of the thread sanitizer (`../runs/rare-test-failures.md`). The use after free itself was never seen.

**Cause.** With `unordered_write`, a write copies the background error without the mutex. A second, graver error replaces that one, and frees its
text. The suppression of `Status::CopyState` hid this, and any other race on a status.

**Fix.** The error that RocksDB keeps has no text, so a copy touches no memory of its own. The store's listener keeps the cause, and hands RocksDB
back the bare code. RocksDB stores an error that is marked as a loss of data before it asks the listener, so that mark is taken off above the
reserve, which alone reads it. The suppression is gone.

**Rejected.** Having the listener wait for the writes in flight would deadlock with a write that is stalled. Turning `unordered_write` off would
cost apply its parallel writes.

**Test.** `StoppingErrorTest.OnlyTheStoreKeepsItsText`.

**Cost.** A sweep or a checkpoint that meets a stopped store says only "IO error". The member has logged the cause by then.
