# KB82, on the write path: patched documents and unchanged matches took memory that nothing counted

**Found by** an independent, model-run check of the write path.

**How it showed.** 400 clients that raised counters in documents of 15 MB took the leader to 5.5 GiB. Twelve `updateMany` that changed
nothing took 4.4 GiB.

**Cause.** The overlay keeps each unapplied version whole, but writers were held back only by logged bytes, and a patch has few. A selection
kept a record of each match, and weighed only those with an edit.

**Fix.** `Sequencer::AwaitRoom` also makes statements, jobs and commits wait while unapplied entries keep the overlay past its limit.
Unchanged matches are counted, not kept: see [KB44](kb44-few-changes-not-atomic.md).

**Test.** `OutrunTest.WritersWaitWhileUnappliedEntriesFillTheOverlay` and `SelectionTest.MatchesThatStayAsTheyAreDoNotMakeAStatementTooLarge`.

**Cost.** One atomic load for each write. While 128 MiB of documents await apply, new writes wait, and fail retryably after 10 s.
