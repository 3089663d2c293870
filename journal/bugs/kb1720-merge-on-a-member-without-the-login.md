# KB1720 (open after consent): `finish` cuts short a `$merge` on a member that does not know the mirror's login

A model-run test of the fix for [KB1680](kb1680-merge-on-an-unlisted-member.md) found it. **How it showed.** The login was newer than a delayed member's data. A long `$merge` there got error 371, and both sets kept 167 of its 800 documents.

**Cause.** The search for long writes skips a member that it cannot ask. Failing there was [KB1678](kb1678-delayed-member-lacked-the-role.md).

**Fix, in part.** With any login, `finish` now refuses while such a member exists, unless it has `--accept unchecked-members`. Before, only a login with `root` was refused. See [KB1717](kb1717-revoked-root-on-a-delayed-member.md).

**What remains, and why.** After that consent the `$merge` can still be cut short. Two ways to see it without the login were tried on MongoDB 7.0.34:

| Attempt | Result |
|---|---|
| Ask the member without logging in | `currentOp`, `serverStatus` and `top` are all refused |
| Watch the leader's operations, idle cursors and idle sessions for the member's writes | During a `$merge` of 10.9 s, 19 of 489 looks showed anything. The longest gap was 4.3 s. A gap lasts as long as one batch takes to compute, so no wait is long enough |

A set without logins needs no consent, so the same can happen there on a member that the mirror's machine cannot reach. To refuse that would stop moves through a tunnel that work today.

**Tests.** `test_a_login_without_root_needs_consent_for_a_delayed_member_too` and `test_finish_fails_while_a_lagging_member_does_not_know_its_login` in `mirrors/test_outdated_members.py`. `tests/known/test_delayed_member_of_mongodb.py` shows the rest.
