# KB153: a killed catalog command failed with 11601, and took effect

**Found by.** An independent, model-run check of the fix of KB32.

**How it showed.** 501 of 541 drops that `killSessions` ended had dropped the collection.

**Cause.** A kill ends only the command's wait. KB32's fix covered writes and commits, but not changes of the catalog.

**Fix.** A killed catalog command answers with the retryable 262, which leaves the outcome unknown.

**Test.** `tests/e2e/test_transaction_life.py`: `test_a_catalog_command_that_is_killed_does_not_fail_for_certain`.

**Cost.** It says so even if it was killed in time. Drivers do not resend such commands.
