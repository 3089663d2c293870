# KB1239: planning several long `$or`s stopped a network thread

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A filter of 14 KB planned for 4 to 8 s, whatever its `maxTimeMS`.

**Cause.** Each branch was planned with the whole rest of the filter, under a limit for each `$or` alone, and nothing ticked.

**Fix.** All `$or`s of a conjunction share that limit, and each branch ticks by the bytes that it binds for each index.

**Test.** `test_planning_long_disjunctions_takes_little_time`.

**Cost.** Past the shared limit, a branch's bounds leave out the other conditions.
