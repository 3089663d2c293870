# KB1362: a demoted user committed a bypass of the validator

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** An administrator inserted an invalid document in a transaction, was demoted, and committed.

**Cause.** The commit asked only for the right to edit each database.

**Fix.** A transaction notes where it bypassed validators, and its commit requires `admin` there.

**Test.** `tests/e2e/security/test_revoked_requests.py`.
