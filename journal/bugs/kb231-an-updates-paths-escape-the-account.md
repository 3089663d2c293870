# KB231: an update's paths took 100 times their size

**Found by** an independent, model-run check of what clients can send.

**How it showed.** An `$unset` of 44,000 paths of 171 parts, 15 MB in all, took 1.4 GB. So did an upsert with such a filter.

**Cause.** The tree of edits had a node for each part of each path, and nothing in an update was charged.

**Fix.** Parts that follow one another without a branch share a node, so plain paths need at most two each. Nodes, array filters, the conditions of
`$pull` and the stages of a pipeline are charged to the request.

**Test.** `test_an_update_of_many_long_paths` and `test_an_update_that_outgrows_a_requests_memory`. On 15,000 random updates with overlapping
and positional paths, every result and error was the same as before.

**Cost.** An update of over two million paths and positional parts, or half a million stages or `$pull` conditions, gets error 146.
