# KB1413: statements that a killed batch had denied were run by its late first attempt

**Found by** a model-run test of clients and connectors.

**How it showed.** A proxy held a `bulk_write`, and `killOp` ended its retry. The program sent the rest again, and then the first attempt arrived. Over 380 of 400 accounts were credited twice.

**Cause.** The reply said that the rest had not run, but nothing was stored about that.

**Fix.** The errors are logged as those statements' results before the reply. If another attempt has got there first, the reply says that the outcome is unknown. A member that stops stores nothing, since the next leader runs the rest.
Older releases read the record as any other result.

**Limit.** A reply that cannot wait, as at `maxTimeMS`, has a `writeConcernError` as before, and its record is logged just afterwards.

**Test.** `test_a_late_attempt_does_not_run_what_a_killed_one_has_denied`.

**Cost.** One more entry for a numbered batch that is cut short. Sending it again with the same number no longer runs the rest.
