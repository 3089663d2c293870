# KB672: changes of members wait without end for a joiner that is slower than the writes (open)

**Found by** an independent, model-run check of the fix for KB560, whose cost it is.

**How it showed.** One of three members was dead, and its replacement took 4 s to sync a table, under 5 to 8 MB/s of inserts. After 80 s `member add`
and `member remove` still ran, and had printed nothing. Writes went on. On 0.5.1 both ended after about 70 s.

**Cause.** The vote waits for the joiner to catch up, a removal waits for the vote, and any headway renews the deadline, even if the gap grows.

**Tried.** A silent member was let go ahead of any live joiner. It was then removed, but neither command ended, since each asks for a set in which the joiner
votes. That was undone. Failing once the gap stops shrinking was not tried: it would also fail additions that a burst of writes only delays.
The fix of KB560 stays, since that bug stopped writes.

**Test.** `tests/known/test_slow_joiner.py`.
