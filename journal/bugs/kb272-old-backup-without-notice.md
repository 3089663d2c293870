# KB272: `backup --from` a cut-off follower did not say that it may be old

**Found by** an independent, model-run check of the fixes.

**How it showed.** The command printed its plain success, and `unconfirmed: false`, if the member had applied its whole log.

**Cause.** It inferred "no leader" from the presence of a log's end among the files.

**Fix.** The member's reply says whether a leader confirmed the checkpoint. The member asks for that confirmation just before it takes
the checkpoint, since a leader may have appeared after the request was admitted without one.

**Test.** `test_a_backup_from_a_follower_that_is_cut_off_says_that_it_may_be_old`.

**Cost.** One more round to the leader for each backup. A member of an earlier release does not say.
