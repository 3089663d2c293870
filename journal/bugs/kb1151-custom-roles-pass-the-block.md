# KB1151: `mirror check` missed users whose custom role passes MongoDB's block

`check` looked for the roles `root`, `restore` and `__system` by name. With `--no-users`, a user whose custom role inherited `restore` was not named, and went on writing to MongoDB
after `finish`, in 3 runs of 3. Without that inheritance it was refused.

Since `19469b71`, `check` asks MongoDB for each user's privileges, and looks for `bypassWriteBlockingMode`. It can only name such a user, since MongoDB cannot stop its writes.

**Test.** `test_check_names_every_user_whom_mongodb_does_not_block`, which failed before the fix.
