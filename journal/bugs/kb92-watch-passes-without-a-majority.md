# KB92: `jobs watch` exited 0 for an unfinished job

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The only member in reach had been down when the build began, and the command said that no jobs were running.

**Cause.** An empty list was taken for the truth, whoever gave it.

**Fix.** `jobs watch` first waits for a leader. `jobs list` prints what it can see, and fails without one.

**Test.** `test_a_member_that_was_away_does_not_say_that_no_job_runs`.

**Cost.** `jobs list` exits 1 during an election.
