# A review by reading

A model-labelled review, by a reader who wrote none of the code. The fault suite and the simulator cover what random faults reach,
so this looked for what they do not: rare orders of events, and inputs of odd size. Each bug below was first shown by a test that
failed without its fix.

## Found and fixed

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A unique index committed with a duplicate | The verdict cut its ranges at entry keys. In format 2, a duplicate whose cluster field changed moved behind the cut | Cuts fall between index keys | `TheVerdictFindsAPairThatMovesBetweenItsRounds` |
| A retried write ran twice | A scan that the overlay outran moved to a new snapshot, but kept its old read of the session record | A read older than the overlay is a conflict | `AnAttemptThatWasOutrunDoesNotRepeatItsRetry` |
| A valid statement in a batch failed | Its filter or operators met a version that an earlier statement of the same request had replaced | It waits for those statements to be applied, and runs again | `test_a_statement_does_not_fail_on_a_version_that_its_request_replaced` |
| One request killed the leader, and its retry left the set without one | Error texts quote documents, and a retryable request logs them all, past the limit of an entry | Texts are cut at 4 KiB and count toward the batch | `test_errors_that_quote_large_values_leave_the_leader_running` |
| One document could exhaust every member's memory, again at each replay | Every index entry of format 2 repeats the cluster key, which had no limit | A value over 1,024 bytes is filed with the arrays | `test_a_long_cluster_value_is_not_copied_into_every_index_entry` |
| So could one `deleteMany` | A delete weighed only its `_id`, whatever index entries it removed | Past 256 MiB of changed entries a statement is logged in parts | `test_a_small_statement_that_removes_vast_index_entries_is_logged_in_parts` |
| A network thread stalled, and `hello` with it | One move of a RocksDB iterator steps over any number of deleted keys | Past 1,024 the request moves to a pool | `ALongRunOfDeletedKeysIsLeftToAPool` |

The last was found by accident, when a test for the one before it hung; its own test was written with the fix. The two tests of memory
show the amplification at a harmless size (100 and 320 MB); the exhaustion is inferred from that.

Three changes come from reading alone, and have no test:

- The overlay's floor is reset at a new term. A forced change can leave a store at an earlier position, and every write would then
  have been judged outrun.
- A step of apply counts the size of the documents that it deletes, so a follower that is behind does not join those parts again.
- A large filter or update is parsed in a pool.

## Index entries that outweigh their documents

A 60 KB string beside an array of 1,000, in one compound index, makes 60 MB of entries. One `insertMany` of 48 such documents, 3.5 MB in
all, took a member to 12.9 GB, and would have killed a small one again at each replay.

| Change | Peak memory | Seconds |
|---|--:|--:|
| None | 12.9 GB | 22 |
| The leader counts index entries toward a batch, with a 340 MB cache from here on | 11.5 GB | 36 |
| The same, with the allocator returning memory at once (not kept) | 9.4 GB | 45 |
| A block runs on while its keys share a long prefix | 2.0 GB | 12 |

The first guess, that apply's step was too large, was a small part of it. Each long key filled a block, so a table's index held every key,
and RocksDB builds that index in memory. The same change cut a count over 80,000 alike keys of 4 KB from 8.9 s to 0.06 s, and that
member's peak from 3.3 GB to 0.4. One run each, on a busy machine.

## Open

- A format 2 copy made by the first release keeps unlimited cluster keys until it is migrated. That release, in turn, does not know
  the limit, so it must not be given a newer directory that holds a longer value.

## Checked, with nothing found

| What | How |
|---|---|
| Unique claims, the overlay, sweeps, catalog changes, the coordinator, read gates, cluster time | Read |
| Crash windows of freeze, ingest, drain, switch and free; a donor's checkpoint; the value cache; the scan of table files; the memtable's tree | Read |
| Builds, migrations, drops, aborts, pauses and hiding across one another, with odd cluster values and passing duplicates | `test_job_mix.py`: four seeds of 60 steps and three of 600. Four more of 300, one under ASan, with members killed and wiped and 1 MiB of log retention |
| Borrowed requests at a time limit, a hang-up and a shutdown | `test_abandoned_requests.py`, also under ASan |
| The order of syncs and renames in the log, the mark, install, restore, damage and a full disk | Read only |
| RocksDB: flushes, ingests, bounds of iterators, snapshots, compaction filters | Read against the comments in 7.8.3's headers; its source was not consulted. Two reliances that they do not cover: the clock cache is marked experimental, and the scan of table files takes level 0 to be listed newest first |
| Replies, labels and retries against the drivers' rules | Read against a summary of the specifications, not their text |
| Every command and stage against its role | Read, and run as users with each role |
| Counters, fan-in, open files and checkpoint size at 2 TB | Calculated only. Nothing overflows. A migration's checkpoint reaches a few MB, and a resumed merge first reads the index of every run |

A `findAndModify` whose projection fails has already written. MongoDB 7.0.34 does the same.

## Against their own documentation

A second reader took the sources that the first had not: RocksDB's later change log, the man pages, and the text of the drivers'
specifications. The change log was the most useful, since it lists the bugs that 7.8.3 still has.

| Source | Mismatch | Outcome |
|---|---|---|
| RocksDB 8.7's fixes | A scan loses the error if it steps into a level's next table and cannot read the first block. With six bytes damaged, a count through an index gave 61,411 of 200,000, and nothing was repaired. The one test of damage had spoilt the middle of a lone table | Fixed: reads skip the code for range tombstones, where the fault is. `DamagedTableTest.AScanThatStepsIntoItFails` |
| Retryable writes | No error had the label `NoWritesPerformed`. If a first attempt committed and its retry met a follower, the application was told "not primary" | Fixed, with a test |
| Max staleness | A follower whose log was behind called itself current, since its commit position stops at its own log | Fixed; the test covers a stuck disk only |
| Max staleness | `lastWriteDate` should be by the leader's clock, and is by each member's own | Open; stated in `docs/compatibility.md` |
| `fsync(2)` | An error is reported once. If a start met one left by a killed process, the crash mark stayed, and the next start trusted the cache | Fixed, with a test |
| `shm_overview(7)` | The mark belongs to one machine and user. A run elsewhere does not remove it | Open; stated in `docs/guarantees.md` |

| Read, with nothing more found | What we rely on |
|---|---|
| RocksDB's fixes from 7.9 to 10.4 | A family left out of an atomic flush (8.1) needs a write during the flush call, and ours are made between steps. Misordered flush retries (7.9) and a stuck atomic flush (8.7) need recovery from errors, which is off. Misordered ingests in level 0 (7.10) need a merge that ends on an ingested table, and `SmallTables` ends on a flushed one |
| The same; these remain, and none was seen | A failed change of manifest can leave a store that does not open (9.5), which is repaired as damage. A checkpoint can fail on a missing manifest (9.6), and is tried again. No compaction may be scheduled after a write stop (8.7), which takes 80 tables in level 0 |
| RocksDB's headers: `unordered_write`, `snapshot_consistency`, `kRemoveAndSkipUntil`, `DeleteFilesInRange`, checkpoints | Snapshots are taken between steps, and none reads a prefix that is being ingested or freed. `ignore_range_deletions` is deprecated from 10.2, where the fault is gone |
| `fsync`, `rename`, `link`, `sync_file_range`, `posix_fadvise`, `preadv2`, leases in `fcntl` | A file is synced before its rename and its directory after. `sync_file_range` only paces, and its errors are kept. `fallocate` and `O_DIRECT` are not used. A member's directory is one file system. Two things are assumed: a torn write spares the synced bytes of its page, and a directory that a killed process made but did not sync is covered by a later sync, as on ext4 and XFS |
| Handshake; discovery; monitoring; sessions; causal consistency; retryable reads; backpressure; `OP_MSG` (the parts that bind a server) | Drivers repeat any command on an overload error, even `updateMany`, so only a write that has logged nothing may get one. Checksums are refused by name, and no driver sends them. PyMongo's refusal of sessions (`docs/guarantees.md`) is its own rule, not the specification's |

## The changes for speed

The same reader followed every change to `src/` from 0.1.0 to 0.2.0 that touches consensus, the log, copies, the store, jobs or the
write and request paths.

| Finding | Outcome |
|---|---|
| Damage that a job worker met restarted the process from that thread, and the idle class survives `exec`. The whole member then ran only on spare cores, for good | Fixed. `test_a_member_that_starts_again_from_a_job_leaves_the_idle_class` |
| A wrong guess: that a copy could take a job's checkpoint file that is newer than its tables | The lock that a copy holds also stops files from being named. No test covers that lock |

The orders of events that were traced, with nothing found: a layer of a large write against freeze, drain, barriers, the value cache and
a huge value written outside a step; the scan's rising mark against a crash, a copy and a document that moves; checkpoint files
against lost writes; a log's summaries against damage; an overload refusal against what the request has logged.

## Fault tests that were changed

| Change | Judgement |
|---|---|
| `pause` waits until the process has stopped | Sound, and stricter. SIGSTOP returns before the other threads stop, so the follower really did answer the round |
| `writeOnce` in the Node.js scenarios | The driver's doing. In 7.10.0, `decorateCommandError` returns a network error without its retry label if the monitor has already cleared the pool. The scenario tolerates only that error, and still checks that each write took effect once |
| `Votes` in the crash tests | Sound. It no longer assumes that the migration ends before the build, and asks of each job whether it is durable |
| `ProgressNeverFallsHoweverOftenPowerIsCut` | Stricter in one way: what the live process had reached must survive the cut. Cuts inside a flush are left to `EveryCutRecoversExactlyAndLosesNoProgress`. But it lost its floor on the number of lives, so a job with no checkpoints would have passed. The floor is back, at 5 (14 to 48 were seen) |
| The same test, once checkpoints no longer flush | The old wait for a flush was wrong, and the assertions stay. But the test now reads the checkpoint's file itself, and passed a planted start that ignored the file. `ACutThatLosesWritesKeepsEveryRound` now fails on that |
| `RandomLog`, under every crash test, also logs changes in pieces | Stricter. `ABatchThatFailsHalfwayIsNeverSeenOrFlushed` keeps the plain entries, since it needs them in one step |
| `AppliedStore` keeps shares of 24 changes, where the product now has 200 | Sound: the tests still spread small batches over threads |
| `TheScanEndsThoughInsertsOutpaceIt` restarts first | Sound. Inserts past the mark are now the scan's to read, and `TheMarkEndsThoughInsertsPastItOutpaceTheScan` covers that half |
| `LogTest.PowerCutsKeepEverythingCommitted` starts from summaries at every other cut | As strict, over both ways to start |
| `ShortRetention` turns stretching off | Sound: it is what `--log-retention-mb` does |
| `test_abandoned_requests.py` sends more, and multiplexes; `ThreeIndexesStayExactThroughWritesAndRestartsAtEveryRound` requires progress in a rewrite | Stricter |
| A fifth of the simulator's larger sets start small and grow | Stricter, but every seed now means another run, so earlier counts of seeds do not carry over |
| Two tests of copies wait until every member knows of the copy | Sound: nothing promises that a member keeps its log before that. A donor's death in that first moment is left to the fault suite |
| `ProgressNeverFallsHoweverOftenPowerIsCut` ends its first ten lives at the first sync that kept progress | Sound, and stricter. Its floor of ten lives had depended on how soon the test noticed a checkpoint |
| `TheBacklogCountsBufferedChanges` waits for the whole count; two tests follow the store's new version | Sound: each still requires an exact value |
