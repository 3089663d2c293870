# KB68: a slow statement or commit was begun again for ever

**Found by** an independent, model-run check of the write path.

**How it showed.** An `updateMany` of a unique key on 400,000 documents never ended while one client raised a counter in a 1 MB document of
another database. It held its collection and the only thread of large writes. A commit of 90,000 inserts did the same.

**Cause.** A draft is judged by the overlay, which keeps 128 MiB. One that took longer than others needed to write that much was outrun, and
began again with no better chance. Updates by `_id` and the steps of jobs had the same loop.

**Fix.** Once outrun, a request's drafts follow a feed of their own collection. Just before it submits, such a draft moves to the newest
snapshot, checks its reads against the feed and its session records against the store, and is then judged as a new one. Pinning the overlay
would also have ended the loop, but would have made every writer of the set wait for the slowest.

**Test.** `OutrunTest.ASlowStatementEnds`, `ALargeCommitEnds` and `ADraftThatFollowsIsJudgedByWhatItRead`.

**Cost.** None until a request has been outrun, which wastes one attempt. Then writers of its collection wait if the feed holds 256 MiB.
