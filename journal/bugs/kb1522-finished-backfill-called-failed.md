# KB1522: `underway update` called a finished job failed

A model-run test of the operator's tools found it. **How it showed.** One follower was cut off from the members, but not from the operator. Every document was changed, and the command exited with 1. A fleet then advised running it again.

**Cause.** The command kept the last member's entry unless it had `committed`, which no statement has.

**Fix.** An entry that shows success, by either sign, is kept.

**Test.** `test_a_backfill_is_done_though_a_follower_is_cut_off`.
