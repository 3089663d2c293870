# KB74: a client without a login could stop all transactions

**Found by.** An independent, model-run check of the guards.

**How it showed.** 10,000 `hello` commands with `startTransaction` took every place for a minute.

**Cause.** `hello` needs no login, and any command that a transaction allows could begin one.

**Fix.** Every command of a transaction needs a login. Only a read or a write begins one, after its rights are checked. The refusal at the
limit has the labels of overload.

**Test.** `tests/e2e/test_rights_in_time.py`: `test_a_stranger_opens_no_transaction`, `test_a_user_with_no_role_opens_none`.

**Cost.** None. The 10,000 places are still shared by all users who have a role.
