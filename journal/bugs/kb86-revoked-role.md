# KB86: a user with no role still read through a cursor, and still committed

**Found by.** An independent, model-run check of the guards.

**How it showed.** `getMore` on a cursor named `$cmd.aggregate`, and `commitTransaction`, passed after every role was revoked.

**Cause.** `getMore` judged by a name that the client may choose, and a commit needed only a login.

**Fix.** A cursor keeps the rights that opening it required, and a transaction the databases that it wrote. Each batch, and the commit,
require them again.

**Test.** `tests/e2e/test_rights_in_time.py`: `test_a_cursor_and_a_commit_need_their_rights_to_the_end`.

**Cost.** Under `--auth`, a small set of rights for each request.
