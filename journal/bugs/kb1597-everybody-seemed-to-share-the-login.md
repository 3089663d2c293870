# KB1597: `check` took every client of a MongoDB without enforced logins for the mirror's user

A model-run test of the fixes for 0.6.1 found it, and no release has it. **Cause.** The fix of KB1194 relied on `$currentOp` to list only its own user's connections. With `--transitionToAuth` it lists all.

**Fix.** The mirror compares their users.

**Test.** `test_other_users_connections_are_no_obstacle_where_logins_are_optional`.
