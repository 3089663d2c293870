# KB75: a dropped user read what was written after its drop

**Found by.** An independent, model-run check of the guards.

**How it showed.** A read that waited on a follower was answered from a snapshot that held the drop, and later writes.

**Cause.** Rights were checked on arrival only.

**Fix.** After its waits a read takes its snapshot, and then the user is fetched again and must still hold every right that the call has
required. Writes and catalog commands are checked again after their waits for a turn or a quorum.

**Test.** `tests/e2e/test_rights_in_time.py`: `test_a_read_that_waited_past_its_users_drop_is_refused`.

**Cost.** Under `--auth`, a second lookup of the user for each request.
