# KB1364: the audit log missed aborted jobs and dropped users

An independent, model-run check of 0.6.0 found it. `killOp` aborted a job, and a restore dropped a user, with no line.

**Cause.** The commands that kill were not audited, and only users that stay had a line.

**Fix.** `killOp`, `killSessions` and `killAllSessions` are audited, and each dropped user has a line `drop`. Lines name the job or the operation, the members of a new
configuration and a force. A login at `/metrics` is logged too.

**Test.** `test_the_audit_log_names_what_is_dropped_killed_and_controlled` in `tests/e2e/security/test_safe_defaults.py`.
