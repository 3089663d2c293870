# KB302: `index drop` of a name that never existed succeeded during a failover

**Found by** an independent, model-run check of the operator's tools. KB248's fix caused it.

**How it showed.** The command printed "Dropped" for a misspelt name while the leader lost its majority.

**Cause.** After a second attempt, any "index not found" passed for the first attempt's work.

**Fix.** That holds only for an index that the leader had before the first attempt.

**Test.** The end of `test_a_change_whose_reply_was_lost_has_succeeded`.

**Cost.** One more request.
