# KB1562: one bad block among a store's pieces failed the whole salvage

**Found by** a model-run test of KB37's fix, before its release.

**How it showed.** The earliest member had stopped during a large `updateMany`, and a block of its stored pieces was bad. The salvage failed though
two later members were whole, and its error said to empty a directory.

**Cause.** The replay began at that store, and could not commit a change whose pieces it lacked.

**Fix.** If the log does not fit while pieces may be missing, the salvage leaves that store out with a warning, and begins again from the next. The
counts still tell if that store had the only copy of a document. Taking the pieces from the log would keep the store in use, and was not built.

**Test.** `SalvageTest.AStoreThatLostPiecesIsLeftOut`.
