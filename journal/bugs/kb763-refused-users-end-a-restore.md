# KB763: a refusal of the users ends a restore before its indexes

An independent, model-run check found it. The documents are then loaded without their unique indexes, and the exit code is 1. This bug is open.

**Cause.** `mongorestore` loads documents, merges users and builds indexes, in that order, and ends at the first failed command.

**Why the set cannot fix it for users that it must refuse.** It sees the users only after the documents, and the definitions of the indexes only after the merge. If it fails the merge, the tool ends.
If it passes the merge, the tool exits with 0 although the users are missing, and the set cannot know which later command is the last.

**What was done.** The error says that no index was built, and how to go on. The manual restores the users in a second run, which
`test_the_manuals_restore_keeps_indexes_and_invalid_documents` follows. `tests/known/test_copied_users_and_results.py` shows the bug.

**Fewer users are refused now.** An independent, model-run review noted that a user with a built-in role that Underway lacks, or with `customData`, need not be refused. From set version 8 both are kept
beside the user's record, and grant nothing. `test_custom_data_and_built_in_roles_that_underway_lacks_are_kept` shows it. Keeping such a role among the others lost: a dump or a mirror into MongoDB would
then give a user more rights than it has here. A member of 0.6.0 would drop the field at the next change of that user, hence the version.

**Who is still refused.** A user with `authenticationRestrictions` would get wider rights, and one with only SCRAM-SHA-1 could not log in. A custom role's definition would be lost with exit code 0.

**Other answers were tried.** A relay before a member gave the real `mongorestore` each kind of answer:

| Answer | Exit code | Unique index |
|---|---|---|
| The merge fails, or has a `writeConcernError`, or has `writeErrors` | 1 | Not built |
| The merge passes and restores nobody | 0, with no message | Built |
| The staged user is refused with error 121, and the merge passes | 0, with one line about the error and "0 document(s) failed to restore" | Built |

No answer gives both the indexes and a failing exit code. The last two report success for a restore that lacks users, which is worse than the bug, so neither was kept.
