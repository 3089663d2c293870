# KB81: one read took memory without bound

**Found by** independent, model-run checks of limits and of the answers of reads.

**How it showed.** 400 `$set` stages, 40 sorts, 90 nested `$setUnion`, 5,000 comparisons with a large variable, or a field name of 1 MB with
many conditions below it each passed 3 GiB. The driver's retry then took the next leader.

**Cause.** Each limit covered one part, and nothing summed them. Stages kept what they had handed on.

**Fix.** Each request has one account of 512 MiB, drawn from a budget for the member. Parsers, variables, arenas, stages, sorts, groups,
joins and reading ahead charge it, and a cursor keeps its charges. Legal input runs in less: a stage frees a large result once the next has
copied it, and everything at its end; sorts, groups and joins move to disk early when memory is short; the merge of a sort holds only the
keys of its runs. A filter is charged for the copies of its paths and compared values that planning will make, which was simpler than
bounding each copy. Only a read is refused as an overload, since a batch of writes may already have changed something. Counting in the
allocator was rejected: it would charge a scan for the cache that it fills.

**Test.** `MemoryTest.*`.

**Cost.** A request that needs over 512 MiB at one time fails with error 146. A chain of `$unwind` stages is charged and not freed, since
each needs its array. A stage's own result is charged just after it is made, so one value of up to 64 MiB can be ahead of the account.
