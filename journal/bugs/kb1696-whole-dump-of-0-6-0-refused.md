# KB1696: a whole dump of 0.6.0 was refused

**Found by** a model-run tester of the fix for KB1641, which caused it. No release has it.

**How it showed.** `mongorestore` ended with no user and no index, for one in 64 users with `admin`, `archive` or `readWriteDocuments`. It always did if an upgraded leader had made the user, and a member of 0.6.0 served the dump.

**Cause.** Underway's dumps list no roles, just like a dump of MongoDB whose roles were left out. Each user was then judged alone, by whether its id is a UUID of version 4. And an upgraded leader made such ids at once,
though a member of 0.6.0 does not mark what it dumps.

**Fix.** A dump has one source. If one of its users has an id that MongoDB cannot make, and none has a SCRAM-SHA-1 credential or a mark of 0.6.1, no roles are missing from it. Before set version 8, new ids are never of version 4.

**Cost.** A dump of MongoDB passes too, if its roles are left out, no user has SCRAM-SHA-1, and one user came to it in a dump of 0.6.0 or earlier. That widens the open part of KB1354 to that user's neighbours.

**What stays open, and why.** A dump all of whose ids look like MongoDB's is still refused: one in 64 with one user, and one in 4,096 with two. What the member receives is then equal to KB1641's case, so any rule refuses both
or neither. Undoing that fix lost: it makes an administrator without a word, while this refusal says what to do, and costs one user that has to be made again.

**Tests.** `test_one_user_of_an_earlier_release_speaks_for_the_others_in_its_dump` and `test_0_6_0_dumps_a_user_of_an_upgraded_leader_as_underways`. `tests/known/test_access.py` keeps what is open.

**Half undone.** The cost above was a widened right ([KB1728](kb1728-one-user-vouched-for-another.md)), so each user is judged alone again, and the first test above now asks for the refusal. The ids of an upgraded leader stay.

**A way on.** The refusal now names `--tempUsersColl=tempusers_of_underway`, by which the operator says that the dump is Underway's. All its users are then restored with their passwords, so none has to be made again.
`test_an_operator_can_vouch_for_a_user_that_looks_like_mongodbs` shows it. Without that option the refusal stays, since admitting such a user is KB1641.
