# KB352: in a new session, a retried bulk write of 48 MB ran one statement twice

**Found by** an independent, model-run check of the fix of KB350. Release 0.4.1 has it too.

**How it showed.** The write was an explicit PyMongo session's first operation, and the leader stepped down before it replied. One `$inc` of 10,000 ran twice, with no error.

**Cause.** The failed reply gave the session its first `operationTime`, which PyMongo added to the retry. That message was longer, so its last statement moved to the next
transaction number.

**Fix.** A reply that has the driver retry a write has no `operationTime`, unless the write gave one. The first try covered only errors, and missed the
`writeConcernError` of a wait for `w` members, so the script still failed.

**Test.** `test_a_refusal_does_not_lengthen_the_retry_of_a_sessions_first_write` and the next one, in `tests/e2e/test_driver_habits.py`.
`test_a_follower_refuses_what_only_a_leader_may_answer` required the time in such a refusal. It now forbids it there, and requires it in the other refusals of a write.

**Cost.** If the retry fails too, the session's next read does not wait for that write. Its caller was told that the outcome is unknown.
