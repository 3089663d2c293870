# KB1305: deletes freed nothing for a job that waited for space

**Found by** an independent, model-run check.

**How it showed.** A build still waited after 75 s, with 0.5 MiB of documents in 400 MiB of tables.

**Cause.** The sweeper ran only below the line for writes, and the line for jobs lies above that.

**Fix.** It now frees [dead data](../design/dead-data.md) on any disk, and sooner while jobs have work and no room.

**Test.** `ATightDiskFreesOnlyWhatIsWorthIt` in `tests/unit/store/free_deleted_test.cc`.
