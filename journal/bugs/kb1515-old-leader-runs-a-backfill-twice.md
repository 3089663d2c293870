# KB1515: `underway update` ran twice on a set that 0.5.2 led

A model-run test of the fix for [KB1425](kb1425-command-runs-its-statement-twice.md) found it. **How it showed.** The lead passed between two members of 0.5.2 during a backfill. The command sent its statement again, undid an acknowledged write, and exited with 0.

**Cause.** That release lists no digests, and a job without one passed for another statement.

**Fix.** A newer statement on the collection with no digest may be this one, so the command exits with 1 and names it.

**Test.** `test_nor_is_it_sent_again_to_a_release_that_lists_no_digests`.
