# KB316: a write that was resent after its user was dropped and made again ran twice

**Found by** a lead of an independent, model-run check of the fixes, about commits. Retryable writes had the same fault.

**How it showed.** The resent write ran again. The resent commit of a transaction that had committed got `NoSuchTransaction`, which tells a driver to run it again.

**Cause.** Results are stored under the session and the user's id. A driver logs in again by itself, and the new user has a new id.

**Fix.** If the user has no record in the session, the leader looks for one with the same number whose user no longer exists. A write must also match that record's
checksum, so it shows only the result of a request that the caller may make. Keying records by the user's name was rejected: a retry across an upgrade would miss its record.

**Test.** `test_what_is_resent_after_its_user_was_made_again_runs_once`.

**Cost.** Under `--auth`, one more seek for a session's first retryable write.
