# KB246: `index create` failed on an aborted job that a cut-off member still showed

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The index had been built by a second job, and the command exited with 1 and quoted the first. So did `jobs watch`.

**Cause.** A job counted as unfinished if any member listed it so.

**Fix.** A job that any member lists as aborted is not unfinished.

**Test.** `test_no_command_waits_for_an_aborted_job_that_a_member_still_shows`.

**Cost.** None.
