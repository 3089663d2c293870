# KB1682: `run` took its own next epoch for another process's

A model-run test of the fix for KB1630 found it, and that fix caused it. **How it showed.** After two outages of the target in a row, `run` exited with "another process has taken this mirror over".

**Cause.** The write that renewed the epoch took effect, but its reply was lost, so the next attempt expected the old epoch.

**Fix.** The record notes the last epoch that a renewal began. Only an epoch's owner renews it, so that process knows the next one for its own.

**Test.** `test_run_knows_its_own_next_epoch_after_losing_that_reply_too` in `mirrors/test_late_requests.py`.
