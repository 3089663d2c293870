# KB1719: `run` exited because a delayed member knew only a SCRAM-SHA-1 password

A model-run test of the fix for [KB1678](kb1678-delayed-member-lacked-the-role.md) found it. **How it showed.** An old user's password was set again for the move, and `finish` failed until the delay had passed.

**Cause.** The search for long writes bore two kinds of refused login on a follower, and MongoDB answers this one with a third, code 334.

**Fix.** It bears that too. Such a member goes unasked, as in [KB1720](kb1720-merge-on-a-member-without-the-login.md).

**Test.** `test_a_delayed_member_may_know_only_an_older_kind_of_password` in `mirrors/test_shared_login.py`.
