# KB1379: `index verify` failed if a `$out` ended meanwhile

An independent, model-run check of 0.6.0 found it. Any drop or rename did the same.

**Cause.** The collections were listed once, and a missing one counted as a failure.

**Fix.** One that the leader lacks at the pinned position is passed over. The scope is then listed again, and collections are told apart by UUID, so one that was renamed
onto a checked name is checked too.

**Tests.** `test_verify_passes_while_an_out_ends` and `test_verify_checks_a_collection_that_is_renamed_onto_a_checked_one` in `tests/e2e/cli/test_commands_beside_others.py`.
