# Any user could tell which users exist

It was a lead of an independent, model-run check of 0.6.0.

**Cause.** The salt of a missing user came from the set's id, which any user can read.

**Fix.** It comes from the id and the members' key. While members differ in release or key, a missing user's salt differs between them.

**Test.** `test_a_user_cannot_compute_the_salt_of_a_missing_user` in `tests/e2e/security/test_safe_defaults.py`.
