# KB842: a frozen source of history stalled every stream

**Found by** a model-run check of the fix for KB840.

**How it showed.** A member froze as another fetched history from it. Four such streams held all four threads, and current streams waited too.

**Cause.** A fetch blocks its thread, and all streams shared one pool.

**Fix.** A stream that starts at a time, or whose next entry has left the log, runs on a pool of its own. Such streams still wait the 2 s in which a member is found to be silent.

**Test.** `test_a_current_stream_does_not_wait_until_a_frozen_donor_is_given_up`.

**Cost.** Four more threads.
