# KB1962: a pipelined scan could lose a document's last entries at a crash

It was in no release.

**Found by** a model-run check that killed a member during a migration on a capped disk. The job succeeded, and queries by a ready index missed 14 matches.

**Cause.** A sort buffer that fills in the middle of a document is written at once, and that document then counts as scanned. This was safe while every round wrote all of its buffers.
A [pipelined](../design/upkeep-beside-jobs.md) round could leave the rest of the document's entries for the next round, and a crash in between lost them. The comparison of the copies notices a missing id, but not a missing index entry.

**Fix.** A round always writes a buffer that holds such a rest, and asserts that nothing which it leaves counts as done.

**Test.** `ARestartLosesNoEntryOfADocumentThatTwoRunsShare`. The earlier tests never filled a buffer, and a run with five kills did not meet it.
