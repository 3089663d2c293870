# KB540: a large `runAsJob` statement was not listed while it waited for a thread

**Found by** an independent, model-run check of the fix for KB445, before its release.

**How it showed.** An `$inc` with 5,000 ids in its filter waited behind slow writes, and its client timed out. `jobs list --all` was empty, the client repeated it, and both attempts ran.

**Cause.** A request was listed when it took its turn. That needs its statements' digests, and large ones are computed in the pool.

**Fix.** A request is listed as soon as the writer admits it, apart from its turn.

**Test.** `test_one_that_waits_for_a_thread_is_listed`.

**Cost.** Two more short locks for each such request.

**Left as it was.** A request that is still being received or parsed cannot be listed yet.
