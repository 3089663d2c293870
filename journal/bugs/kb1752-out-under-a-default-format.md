# KB1752: KB1735 remained in a set with a default format

**Found by** a model-run tester.

**How it showed.** After `setDefaultFormat`, a `$out` to a new name failed with error 117 if an insert created its target meanwhile.

**Cause.** A missing target was compared as a collection without a cluster field, but the insert's collection has the default format.

**Fix.** A missing target counts as a plain collection of the default format at the start of the `$out`.

**Test.** `test_an_out_replaces_a_target_that_a_write_has_created_meanwhile`.
