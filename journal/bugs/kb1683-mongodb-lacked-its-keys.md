# KB1683: `run` exited when a MongoDB set with logins restarted

A model-run test of the mirror under faults found it. **How it showed.** After about one in three restarts of all members, `run` exited with "No keys found for HMAC".

**Cause.** A member that has just started cannot check the signature of a request's `$clusterTime`, and answers with code 211. The command line's client did not retry that.

**Fix.** It retries, and stops sending that signature. Otherwise another set at the same addresses would give 211 for ever, and the mirror would never learn that it is another.

**Test.** `test_run_waits_for_a_member_that_has_not_loaded_its_signing_keys` in `mirrors/test_shared_login.py`, where a relay gives that answer.
