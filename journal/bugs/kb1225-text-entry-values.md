# KB1225: an update under a text index ran every member out of memory

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** An `updateMany` of `status` under `{body: "text", status: 1}` rewrote 2 GB of entries, and was accepted.

**Cause.** The leader took an entry whose key stayed for unchanged. A text entry's value holds its score and the later fields, and apply rewrites it
when those change.

**Fix.** An entry is free only if its value stays too, and values count toward its size. Statements, transactions and pacing all use that one figure.

**Test.** `test_text_entries_that_only_change_their_values_count_toward_a_limit`.

**Cost.** Such a statement now gets error 257 unless it runs as a job.

**What 0.6.0 had logged** still needed the memory of all its entries, at every start. Apply now weighs a large step first, and gives up an index that is past
the leader's limits, which a job then builds again. See [measured steps](../design/measured-steps.md). `StepLimitsTest.AnEntryWithGigabytesOfEntriesCostsOnlyThatIndex`
shows it. Until the build ends, that member lacks the index.
