# KB1601: two failed syncs left a store without its manifest

`test_the_only_member_loses_nothing` found it, in a run of CI. **How it showed.** A sync of the manifest failed, and the store stopped. Within 10 ms a compaction began a new manifest, and its switch of `CURRENT` failed too. At the next start the manifest that `CURRENT` named was gone, so a set of one did not open.

**Cause.** By the order of the log's lines, RocksDB deleted it after the store had stopped. The call was not traced. Only tables were kept after a failure.

**Fix.** Manifests are kept too, and the next start tidies them.

**Test.** `KeepAfterFailure.AManifestIsDeletedOnlyWhileTheDatabaseWorks` shows the rule. No test forces the race, which showed once, so the fix is not confirmed against it.
