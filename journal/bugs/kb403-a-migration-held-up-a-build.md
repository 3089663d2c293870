# KB403: a migration's claim on the disk held up a build

**Found by** an independent, model-run check of the fix for [KB390](kb390-jobs-shared-the-same-room.md), which caused it.

**How it showed.** On a tight disk, an index of under 1 MiB waited for a slow migration of another collection.

**Cause.** Builds waited for the room that migrations had claimed, though no migration may hold up a build.

**Fix.** A build heeds only the claims of other builds.

**Test.** `AJobBeginsOnlyInRoomThatOtherJobsWillNotNeed` in `tests/unit/job/runner_test.cc`.

**Cost.** As in 0.4.1, a large build can take room that a running migration needs, and both then wait for space.
