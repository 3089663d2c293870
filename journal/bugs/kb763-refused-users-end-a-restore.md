# KB763: a refusal of the users ends a restore before its indexes

An independent, model-run check found it. The documents are then loaded without their unique indexes, and the exit code is 1. This bug is open.

**Cause.** `mongorestore` loads documents, merges users and builds indexes, in that order, and ends at the first failed command.

**Why the set cannot fix it for users that it must refuse.** It sees the users only after the documents, and the definitions of the indexes only after the merge. If it fails the merge, the tool ends.
If it passes the merge, the tool exits with 0 although the users are missing, and the set cannot know which later command is the last.

**What was done.** The error says that no index was built, and how to go on. The manual restores the users in a second run, which
`test_the_manuals_restore_keeps_indexes_and_invalid_documents` follows. `tests/known/test_copied_users_and_results.py` shows the bug.

**The argument is incomplete.** An independent, model-run review noted that the test's user need not be refused: it has MongoDB's built-in role `hostManager`.

**Left to try.** Keep such a role as one that grants nothing, and store `customData`. Neither gives a right, and the restore then goes on.
