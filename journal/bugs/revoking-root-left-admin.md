# Revoking `root` left the role `admin`

It was a lead of an independent, model-run check of 0.6.0. The command succeeded, and the user kept every right.

**Cause.** Roles were compared by name, and those two are one role.

**Fix.** A role is revoked under all of its names.

**Test.** `test_a_role_is_revoked_under_any_of_its_names` in `tests/e2e/security/test_safe_defaults.py`.
