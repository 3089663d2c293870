# KB1194: users who pass MongoDB's block got only a note

**Found by** a model-run review of the known limits of release 0.6.0.

Such users went on writing to the source after `finish`. MongoDB cannot be made to refuse them.

**Fix.** They are now an obstacle until the operator gives `--accept unblocked-users`. So is the mirror's own login, if the oplog shows another client's
retryable write or transaction under it in the last minute. So is any other connection under that login, which shows an idle application too. mongosh does not count,
since an operator's open shell would stop an ordinary move.

**What remains is open.** An application that holds the login and has no connection looks exactly like none. The argument that no fix exists was that the mirror could only take rights from its own login, which the way back needs.
An independent, model-run review found it incomplete.

**Left to try.** With `root`, the mirror can create a user of its own with a random password, and work and go back as that user. The given login is then one more of the `unblocked-users`, which asks
for consent. Or it loses its bypass from `finish` until the way back or `abort`, which stops the writes.

**Test.** `test_so_does_it_name_an_idle_application_under_the_mirrors_login` and `test_an_application_that_shares_the_mirrors_login_needs_consent` in `mirrors/test_false_finishes.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
