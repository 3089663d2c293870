# KB1194: users who pass MongoDB's block got only a note

**Found by** a model-run review of the known limits of release 0.6.0.

Such users went on writing to the source after `finish`. MongoDB cannot be made to refuse them.

**Fix.** They are now an obstacle until the operator gives `--accept unblocked-users`.

The mirror's own login needs `root`, and an application may share it. A first fix looked for other connections and recent writes under that login, and missed an application that was not connected.
Now that login loses its bypass from the pause until a mirror lifts the block, so both searches are gone. See [the mirror's login](../design/the-mirrors-login.md).

**Cost.** The mirror changes that user's roles, and leaves one role in MongoDB. With a login, each write to a MongoDB target takes one more round trip.

**A revocation during the block.** `revokeRolesFromUser` of `root` succeeds while the user has the stand-in, and the lift gives `root` back. On 7.0.34 that command changed no byte of the user and wrote nothing to the oplog, so no mirror can learn of it.
The user's listed roles show the stand-in, and the manual says which roles to revoke.

**Test.** `mirrors/test_shared_login.py`, and `test_check_names_every_user_whom_mongodb_does_not_block` in `mirrors/test_false_finishes.py`. The first replaces two tests of the searches, which asked only for a refusal.
