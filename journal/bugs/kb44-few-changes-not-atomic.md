# KB44: a statement that matched much and changed little was not atomic

**Found by** an independent, model-run check of the write path.

**How it showed.** An `updateMany` over 1.1 million documents changed three, failed on a duplicate key, and left two changed.

**Cause.** `Selection` kept every match, with an edit or without, so it limited their number. Past the limit the statement became a job.

**Fix.** It keeps only edits, and the limit counts those. `matched` is the number of documents that the plan returns, corrected for each
document that others change meanwhile by whether it matched before and after. The earlier version comes from the snapshot. A set of 16-bit
hashes tells which changes could touch a match that was not kept. Such a change is a conflict at the commit, so the count is that of the
statement's place in the log.

A set of the matches' keys would have been simpler, but grows with the collection.

**Test.** `SelectionTest.MatchesThatStayAsTheyAreDoNotMakeAStatementTooLarge`. `TheyAreCountedAsOfTheCommit` and
`TheCountOutlastsTheMemoryOfOthersChanges` check the count beside other writers.

**Cost.** A multi statement reads one more document for each that others change while it scans. With very many unchanged matches, any
write just before its commit is a conflict, so it sooner takes its brief lock on the collection. If the filter has `$rand` and others
change matches meanwhile, `matched` is an estimate; `modified` is exact.
