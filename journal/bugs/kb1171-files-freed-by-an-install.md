# KB1171: an install freed the store's files under a reader

The thread sanitizer stopped a member once in `test_a_long_copy_waits_for_its_donor_and_takes_the_log_from_others`. That member was giving a copy of an old checkpoint while it
installed a copy from a third member.

`Store::files` returns a reference into the open database, which `Store::Install` frees. Jobs may use the reference, because they are stopped for an install. Two other callers
used it too: `StoreMachine::ReadCheckpoint`, and `serverStatus` for `freeDiskBytes`. Either could read freed memory for a few microseconds. No crash was seen in a release build.

Both now call `Store::HoldFiles`, which keeps the database alive as a snapshot does. Every remaining caller of `Store::files` is in `src/job`.

`StoreTest.HeldFilesOutliveAnInstall` fails if the result does not own the database, as the old reference did not.
