# KB1678: `run` exited because a delayed member did not yet know the login's role

A model-run test of the fix for [KB1633](kb1633-finish-cut-a-hidden-members-merge-short.md) found it, and that fix caused it. **How it showed.** A user was given `root` for the move, and `finish` failed until the delay had passed.

**Cause.** The search for long writes bore a failed login on a follower, but not a missing right.

**Fix.** It bears both. Such a set now needs the consent of [KB1676](kb1676-lagging-member-kept-root.md), which a copy of the original script gives.

**Test.** `test_a_delayed_member_needs_consent_and_then_holds_nothing_up` in `mirrors/test_shared_login.py`.
