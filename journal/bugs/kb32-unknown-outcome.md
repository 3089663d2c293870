# KB32: a write failed like a definite abort, and then committed

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** On full disks a commit failed with 14031 and no label, and after `killSessions` with 11601. Both then committed. So did
plain writes.

**Cause.** Drivers take only retryable codes, 50 and write concern errors for an unknown outcome. These waits ended with other codes while
the entry stayed in the log.

**Fix.** On a full disk a write, a commit or a catalog change answers with the retryable code 262, and the same message. A killed write waits half a
second for the writer's own answer, which is its result, or 11601 if it was stopped in time. Failing that it answers 262. A killed commit
always answers 262, since an earlier attempt may have committed.

**Test.** `tests/e2e/test_transaction_life.py`: `test_on_a_full_disk_a_commit_and_a_write_say_that_they_may_have_happened`,
`test_a_write_that_is_killed_once_it_is_logged_does_not_fail_for_certain`.

**Cost.** A killed write can take half a second longer to answer, and its driver may then send it once more.

**What else was weighed.** A `writeConcernError` with `ok: 1` would let an ordered bulk write go on past a part that may never commit.
Answering every killed write with 262 would make drivers undo each `killOp`.
