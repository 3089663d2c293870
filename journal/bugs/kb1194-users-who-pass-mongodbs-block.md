# KB1194: users who pass MongoDB's block got only a note

**Found by** a model-run review of the known limits of release 0.6.0.

Such users went on writing to the source after `finish`. MongoDB cannot be made to refuse them.

**Fix.** They are now an obstacle until the operator gives `--accept unblocked-users`. So is the mirror's own login, if the oplog shows another client's
retryable write or transaction under it in the last minute. Refusing every other connection under that login was not built, since an operator's open shell would
stop an ordinary move. An application that shares the login but is idle, or makes no retryable writes, is not seen.

**Test.** `test_an_application_that_shares_the_mirrors_login_needs_consent` in `mirrors/test_false_finishes.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
