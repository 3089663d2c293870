# A `$merge` as a job

**Problem.** With `runAsJob`, `$merge` committed in batches and kept no record. A failover left it half done, and a repeat counted results twice (KB1211). Two runs into one
collection left a part of each (KB1287), and an open transaction failed a run (KB1288).

## Finishing after a failover

Only the last option was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not |
|---|---|
| Run the pipeline again and skip the results that were merged | The next leader has another snapshot, so the results differ, above all if the target is also a source |
| Save the results in a collection, as `$out` does | Users, streams and mirrors would see it, a user could change or drop it, and its drop would stop the move of a firm. A result of 16 MiB could not be wrapped with its number |
| **Save them in chunks among the session records** | |

Those records change with an entry's documents, travel with copies and backups, and no client sees them. The job is a statement job, so the list, the controls, the hold after a restore and the
mirror's wait for jobs came with it. It is logged before its pipeline runs. A leader that finds it still saving forgets the chunks and runs the pipeline afresh, which is safe since nothing has changed yet.
Each entry of the second phase holds its documents, its progress and the deletion of the chunk that it ends. The job reads at the end of the log, as any write does, so it needs no transaction.

A leader of 0.6.0 would take the record for an update with no filter, so it needs set version 8. Falling back to the old batches in a mixed set was rejected, since the list would then not tell whether a run had begun.

## Two runs

| Option | Verdict |
|---|---|
| Check the unchanged matches at the commit | They have no limit in number, so neither would the memory. It does nothing for jobs |
| **One run at a time for each target, each with a snapshot from its turn** | Also makes the newest source win |

An atomic run waits without a thread. A new leader first lines up the jobs that it inherits, with the one that has begun to write ahead. An atomic run that was given up keeps its turn until its commit has ended.

**Cost.** Results are logged twice, and take disk on every member until they are merged. Runs into one collection no longer overlap, so a short one waits for a long one.

**What the first version got wrong.** It ran the pipeline on a thread of the writes (KB1551), took a renamed source for an empty one (KB1554), and counted on deleted chunks being freed soon (KB1553).
