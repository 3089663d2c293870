# KB400: a build erased a migration's claim on the disk

**Found by** an independent, model-run check of the fix for [KB390](kb390-jobs-shared-the-same-room.md).

**How it showed.** One migration rightly waited for another. An index was then built on the collection that was migrating. The second began, and both paused for good on all three members.

**Cause.** Only a collection's first job claimed room, and builds come first.

**Fix.** Every job that has begun claims room, unless a pause holds it.

**Test.** `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` in `tests/unit/job/runner_test.cc`.

**Cost.** None.
