# KB1717 (open): a user that has lost `root` keeps it on a delayed member

A model-run test of the fix for [KB1676](kb1676-lagging-member-kept-root.md) found it. **How it showed.** The operator revoked a user's `root`, as `check` asked, and gave `--accept unchecked-members`. That user's `$merge` on the delayed member was acknowledged after `finish`, and lost.

**Cause.** `check` reads only the leader's users, and the consent spoke only of the mirror's login.

**What was done.** The consent now names this risk, which is not a fix. It is asked only if the mirror's login has `root`. There was no time to try a fix. One could read each member's own users, and refuse if any passes the block there.

**Test.** An expected failure in `tests/known/test_delayed_member_of_mongodb.py`.
