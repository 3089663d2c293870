# KB1735: a `$out` failed if a write created its target meanwhile

**Found by** `test_drops_renames_and_index_changes_are_followed`, in a run of CI under ASan.

**How it showed.** The `$out` got error 117, "the indexes or options have changed", though only an upsert ran beside it.

**Cause.** A missing target did not compare equal to a collection without options or indexes.

**Fix.** They now do. The result has the same definition in both cases.

**Test.** `test_an_out_replaces_a_target_that_a_write_has_created_meanwhile`.
