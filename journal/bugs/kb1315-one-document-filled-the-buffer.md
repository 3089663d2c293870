# KB1315: updates of one large document filled the disk during a turn

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** About 3,200 updates of one document took the 185 MiB that a member had free.

**Cause.** The buffer kept every patch under a key of its own.

**Fix.** Apply composes each patch with the one before, which needs no read of the old copy. A document thus has one patch. Chains that 0.6.0 wrote
still replay, and grow no longer.

**Tests.** `Patch.AnyNumberComposeIntoOneThatIsNoLargerThanTheDocument` and `InPlaceTest.TheBufferHoldsOnePatchForEachDocument`.

**Cost.** Each update rewrites the composed patch. Release 0.6.0 takes one that more than doubles its document for damage, so a member that goes back
to it in mid-turn may have to copy a store.
