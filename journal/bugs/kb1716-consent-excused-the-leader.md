# KB1716: a consent for followers ended the wait for a request on the leader

A model-run test of the fix for [KB1675](kb1675-running-write-kept-root.md) found it. **How it showed.** With `--accept unchecked-members`, one connection broke during the wait. `finish` passed, and an update under the mirror's login was then acknowledged and lost.

**Cause.** After one second, the consent excused any member at its first failed look.

**Fix.** It never excuses the leader, nor a member that has applied the exchange and was then seen to run such a request. The finish waits for an answer, or fails.

**Test.** `test_no_consent_excuses_a_leader_that_cannot_be_asked` in `mirrors/test_shared_login.py`. No test covers the follower's case.
