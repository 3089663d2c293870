# KB22: three bugs that later releases of RocksDB fixed

**Found by** a model-run reading of RocksDB's change log (`review.md`). None was ever seen here. The log does not say when a bug came in, and
the source of 7.8.3 was not at hand, so the triggers were tried on the library.

| Fixed in | Bug | Here |
|---|---|---|
| 9.5 | A failed change of the manifest deletes the valid one, and the store does not open | It does not show. `FailedSwitchTest` fails the creation, the write, the sync and the rename in a switch of manifests, and the store opens each time. `FailedWriteTest` does the same for appends |
| 9.6 | A change that fails before it writes, as when its table does not open, leaves a wrong manifest number, and checkpoints fail | It does not show. `ManifestTest` takes a whole checkpoint after such a failure, of an append and of a switch |
| 8.7 | After a write stop no compaction is scheduled, and the store hangs | It is a race that could not be provoked. While writes are slowed or stopped, the store now has RocksDB pick its compactions afresh every 5 s, so such a hang would end by then. No test shows that |

**What was guessed wrong.** Guards were first written for the first two: never delete the manifest that `CURRENT` names, and flush after a
failed ingest. The tests passed without them, so they were taken out. The tests stay, for any other version of the library.

**Cost.** One short call for each family every 5 s, while writes are slowed.

## The guard is tested

A hang of this kind can be provoked in 7.8.3, though it may not be the one that 8.7 fixed. A manual compaction takes every table of a full level 0.
RocksDB's own then finds nothing to pick, and forgets the family. The manual one fails for lack of room, and nothing reminds RocksDB.
`FullLevel0Test.ACompactionThatRocksDbHasMissedIsScheduled` does that. With the guard, level 0 was empty after 5 s. Without it, level 0 was
unchanged after a minute, and writes stood still.
