# Bugs planted in the store

Each bug was switched on alone in a build that was never committed, and `store_test` and the power-cut test of one scenario were
run against it. "Every cut" is `PowerCutTest.EveryCutRecoversExactlyAndLosesNoProgress` in `tests/crash`.

| Planted | Caught by | How |
|---|---|---|
| **A checkpoint before its sync**: a run file is named without being synced | Every cut | A run that the recovered checkpoint names "is cut short" |
| The same, leaving out only the directory's sync | Every cut | The run is missing |
| A barrier that starts its flush and does not wait | Every cut | The recovered store lacks what it had reported durable |
| **A dropped side-buffer delete**: buffer mode records only puts | Every cut; `AnIndexIsExactWhateverIsWrittenMeanwhile` | Migrated documents differ from the model, and validation fails |
| Drain mode writes the index but keeps the stale side record | The same two | The same |
| A document that moves in format 2 buffers only its changed entries | Every cut; `ADocumentThatMovesBehindTheScanIsNotLost` | "index status lacks an entry of document 1086" |
| An ingest without the barrier for its prefix | Every cut; `AnIngestFlushesOnlyToMakeItsPrefixDurable` | Documents differ from the model |
| Freeing without a barrier | At first **nothing**. Now `DataIsFreedOnlyOnceItsDropIsDurable` | The drop is lost and so are the documents |
| Freeing under an older snapshot | `FreesADroppedCollectionOnlyAfterOlderSnapshotsClose` | |
| The value cache accepts what an older snapshot read | `PointReadsAgreeWithScansAtEverySnapshotUnderWrites` | A deleted document is found |

The engine redoes a damaged run, so a missing sync costs only time and the final index is right. The test therefore reads every run
that a recovered checkpoint names before it lets the job go on. Freeing without a barrier slipped through because a job ends with
its own barrier; only a drop relies on the store's.

## Real bugs that the crash tests found

- **RocksDB 7.8 can lose a store to one failed sync.** If the manifest's sync fails during an ingest, it deletes the ingested files,
  yet the manifest record may survive. The next start fails with "Can't access 000051.sst". The store now deletes no table after a
  failure (`ea70f1e`).
- **Freeing could leave data behind.** A compaction that was already running moved keys of a dropped prefix below the levels that
  `CompactRange` had chosen. Freeing now repeats until the prefix is empty (`e7eb231`).

## Tests that were wrong

The test of repeated power cuts first ended each life after one or two manifest syncs and allowed 500 lives. Ingests and compactions
also sync the manifest, so it failed without any progress being lost. Each life now ends once a flush has covered a new checkpoint,
and the next must find that stage or a later one. The rig also assumed that a migration always runs before a pending build, and
counted a vote for the wrong job.

## Rows of the bug catalogue

| Row | Test |
|---|---|
| 1, 5, 9, 13, 33, 34, R7, R12 | Every cut. It holds each BSON type, compares scans and point reads with a model byte for byte, and checks that progress never falls and nothing is left. The release build runs it |
| 35 | Every cut, scenario `MigrateAndBuild` |
| 2, R6 for the store | `OneFailureCostsTimeAndNothingElse`: each kind of operation on each kind of file, reported after 0, 30 or 300 ms |
| 6 | `ProgressNeverFallsHoweverOftenPowerIsCut` |
| 7 | `CheckpointsGoOnAfterOneFails` |
| 10 | `NoVoteWhileAnIngestKeepsFailing` |
| 11 | `tests/e2e/test_old_directories.py` resumes a checkpoint of the first version |
| 15 | `RandomLog` sends an eighth of its writes to three ids, in the crash tests and `MatchesTheModelWithIndexes` |
| 30 | `ACopyFromAnyPhaseIsExactAndCarriesTheJobOn` |
| R9 | `AnIngestFlushesOnlyToMakeItsPrefixDurable`. A target in buffer mode has no key in any memtable, and a blocking flush is forbidden |
| R10 | `IngestsAndWritesBothEndOnceAStalledCompactionResumes` |
| R11 | `ASnapshotGivesOneAnswerThroughIngestsSwitchesAndFreeing` |
