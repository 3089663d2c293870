# KB1630: a change that reached an Underway target late passed, and so did `finish`

A model-run test of the fixes for KB1530 and KB1541 found it. **How it showed.** A connection broke under a `create`, `dropIndexes` or `drop`, and `run` sent it again. The first request then arrived, and the target
ended with a view too many, or without an index or a collection.

**Cause.** The pass refuses an earlier process's requests, but not those of the same process.

**Fix.** After any change that went unanswered, `run` takes the mirror over from itself. The new epoch voids the old pass, and everything is matched again as after a restart. No finish passes before that.

**Cost.** A target's failover during a change of its catalog, such as a build, begins a running comparison again, or fails a finish that is in its pause. Each change takes one more round trip.

**Test.** `test_an_underway_target_refuses_a_change_that_was_sent_again` in `mirrors/test_late_requests.py`.
