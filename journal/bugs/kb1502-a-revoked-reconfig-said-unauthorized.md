# KB1502: a change of members took effect and answered "unauthorized"

A model-run tester of the fix of KB1356 found it. Its administrator was dropped while it waited for the new member.

**Cause.** Only writes and changes of the catalog counted as taking effect, so `replSetReconfig` and `replSetStepDown` were ended like reads.

**Fix.** Both are marked as taking effect, and report their outcome.

**Test.** `test_a_change_of_members_that_takes_effect_says_so` in `tests/e2e/security/test_revoked_requests.py`.
