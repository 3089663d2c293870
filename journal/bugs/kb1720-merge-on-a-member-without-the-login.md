# KB1720 (open): `finish` cuts short a `$merge` on a member that does not know the mirror's login

A model-run test of the fix for [KB1680](kb1680-merge-on-an-unlisted-member.md) found it. **How it showed.** The login was newer than a delayed member's data. A long `$merge` there got error 371, and both sets kept 167 of its 800 documents.

**Cause.** The search for long writes skips a member that it cannot ask. Failing there was [KB1678](kb1678-delayed-member-lacked-the-role.md).

**What was done.** The consent `unchecked-members` now names this risk, which is not a fix. There was no time to try one. The leader sees only short writes of such a `$merge`, but might tell them by their connection.

**Test.** An expected failure in `tests/known/test_delayed_member_of_mongodb.py`.
