# KB1374: from a distance, `underway update` never ran beside another command

An independent, model-run check of 0.6.0 found it. Each attempt was refused as older than a list of jobs.

**Cause.** The leader expects the resend in the same session, within 2 s. The command made a new session, and first waited until its own refused request was no longer listed.
So keeping the session alone would not have done.

**Fix.** On that refusal, the command sends the statement again at once, on the same connection.

**Test.** `test_an_update_runs_although_a_listing_overtakes_each_attempt` in `tests/e2e/cli/test_commands_beside_others.py`.
