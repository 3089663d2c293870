# KB248: `index drop` failed for the index that it had dropped

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The leader was killed between the commit and its reply. The command said "index not found", and exited with 1.

**Cause.** It sent the command again to the next leader, and took the refusal at its word. `jobs abort` did the same.

**Fix.** After a second attempt, a missing index or an aborted job is the result that was asked for.

**Test.** `test_a_change_whose_reply_was_lost_has_succeeded`.

**Cost.** A misspelt name passed if the leader was also lost at that moment, until KB302.
