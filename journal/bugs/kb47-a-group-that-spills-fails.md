# KB47: a `$group` that spilled failed with error 146

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** A `$group` past 75 MiB with `$last`, `$min` or `$max` of strings that vary in length.

**Cause.** The count of bytes restarted at 0 for each group that came back from disk. A value that shrank wrapped it around.

**Fix.** Each group keeps its own size. With a disk to spill to, only a single group can pass the limit.

**Test.** `PipelineTest.AGroupThatSpillsMayShrinkItsValues`, and `AGroupThatSpillsMayOnlyShrink`, in which nothing else grows.

**Cost.** Eight bytes for each group.
