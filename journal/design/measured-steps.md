# Apply measures a step before it writes

**Problem.** Apply judged a step by the size of its log. A step of small inserts could overrun the disk (KB1461), and one entry of an earlier release could take gigabytes or
hours, again at each start (KB14, KB1225, KB1226). A step cannot be flushed in part.

**Decision.** A step is made in memory first, up to 32 MiB, and then asks the disk for those bytes. A larger run falls apart into its entries. A larger entry is weighed in a
pass that keeps nothing, and then written in parts. If an entry is past what any leader admits today, the index at fault is given up in the same step, and a job builds it again,
as for an index whose keys are stale. The limits are the leader's, with an eighth to spare.

| Option | Why not |
|---|---|
| Write the batch in parts | Tried earlier: 378 MiB instead of 590, and the memtables still hold it all |
| Flush within a step, behind a mark that its indexes are torn | It bounds neither the disk nor ICU, and a crash would need the new build anyway |
| Give the index up in a step of its own | The first draft. A job can begin it again before the retry, so two indexes could take turns for ever |
| Wait for room inside the step | Earlier entries would not be reported as applied, and the wait holds the store's lock |

Only the first was measured.

**Cost.** A step's threads now all make their shares before any writes, and an entry of over 32 MiB makes its keys twice. Neither was timed. An index that is given up is missing on
every member of this release at once.
