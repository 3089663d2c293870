# KB1209: the move of one database blocked all of MongoDB after only a note

**Found by** a model-run review of the known limits of release 0.6.0.

MongoDB has one block for all its data.

**Fix.** If the source has other data that takes writes, the mirror is now refused without `--accept blocking-others`. It looks again just before the pause.

**Test.** `test_blocking_other_databases_needs_consent` in `mirrors/test_one_writer.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
