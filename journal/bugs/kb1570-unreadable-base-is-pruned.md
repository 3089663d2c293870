# KB1570: one failed read of a manifest made the archiver delete its base

**Found by** a model-run tester of the fix for KB1336, which caused it. No release has it.

**How it showed.** The oldest base's manifest gave EIO for a few seconds. The archiver removed that base and its slices, with times inside `--keep-hours`.

**Cause.** A scan left the base out, so the next one passed for the oldest, and pruning removes every earlier manifest.

**Fix.** A scan tells an unreadable manifest from a damaged one. After such a scan the archiver prunes nothing, and at its start it fails, as it did before.

**Test.** `test_an_archiver_prunes_nothing_while_a_manifest_is_unreadable`.
