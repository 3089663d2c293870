# KB762: a retry took the next write's number, and passed for its retry

**Found by** an independent, model-run check of the fix for KB121, before its release: in 34 of 212 sessions, two equal writes were acknowledged and one ran.

**Cause.** That fix assumed that two writes share a number only after a skip. But the driver sends a retry with the session's current number, which an overlapping write may have raised.

**Fix.** A session is also doubted once it goes on from a write that is unanswered, was told to retry, or lost its connection.

**Test.** `test_a_refused_write_that_comes_back_with_the_next_writes_number_is_not_its_retry` and `WriteNumbersTest`.
