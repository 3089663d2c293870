# KB1676: a `$merge` on a lagging member of MongoDB wrote after `finish`

A model-run test of the fix for [KB1194](kb1194-users-who-pass-mongodbs-block.md) found it. **How it showed.** A `$merge` under the mirror's login, on a delayed or locked member, was acknowledged after `finish`, and the target lacked it.

**Cause.** The exchange of `root` waited only for a majority. A member judges a request by its own copy of the user, and takes that pass to the leader.

**Fix.** The wait of [KB1675](kb1675-running-write-kept-root.md) lists a member's requests only once that member has applied the exchange. A member that lags or does not answer fails the finish, since nothing can take
`root` from it. `--accept unchecked-members` excuses such members, and `check` names the delayed ones. It is a consent of its own, because `unblocked-users` is often given for an administrator, and would then hide this risk.

**Cost.** With a login, a finish needs that consent while any member of the source is down or delayed.

**Tests.** `test_finish_fails_while_a_member_still_gives_it_root` and `test_a_delayed_member_needs_consent_and_then_holds_nothing_up` in `mirrors/test_shared_login.py`.
The original script's finish is now refused, so its copy takes a refusal with a writable source for right.
