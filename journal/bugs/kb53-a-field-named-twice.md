# KB53: a field that is named twice gave different answers by different plans

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** After `$unset` of `a`, a scan returned the second `a`, and an index returned none.

**Cause.** A projection stopped looking at names once it had met each of its own, and copied the rest. Index keys and columns keep only the
first.

**Fix.** A projection drops every later field of a name that it has handled.

**Test.** `PipelineTest.AFieldThatIsNamedTwiceIsRemovedTwice`.

**Cost.** `$set` and `$unset` compare the names of a document's remaining fields too.
