# KB523: a slow statement brought back a forgotten record

**Found by** an independent, model-run check of the fix for KB440, before its release.

**How it showed.** The list had a gap after its oldest record, in which a statement that had run was missing.

**Cause.** The statement marked the oldest record of the snapshot from before its search, which had since been deleted.

**Fix.** It reads that record through the sequencer first, and forgets nothing if it has gone.

**Test.** `AtomicOnesAreForgottenInBatchesAndASlowOneBringsNoneBack`.

**Cost.** None.
