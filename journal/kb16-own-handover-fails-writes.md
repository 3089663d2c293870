# KB16: at a handover that a member decided on, writes that waited for a pooled connection failed with no retry

**Found by** the project's own journal. An independent, model-run check repeated it: 20 errors from 30 threads on 10 connections.

**Cause.** PyMongo sends such a write without a transaction number once it has marked the server unknown. Only `replSetStepDown` and a stop
told drivers beforehand.

**Fix.** A leader whose log hangs, or that is late with an index, first stops calling itself primary, and takes writes for 0.5 s more. There is
no notice if its writes do not finish anyway. Giving it after the 2 s of a hang broke that promise, so it begins at 1.5 s, and ends if the
disk recovers.

**Test.** `Health.ALeaderWhoseLogHangsGivesNoticeWhileItsWritesStillCommit`.

**Cost.** New writes wait about 0.5 s longer at such a handover, and up to that long if the leader's log hangs for 1.5 to 2 s.

## A leader that loses the lead with no notice

**How it showed.** With 30 threads on 10 connections, 20 writes failed when the leader was paused for 3 s, and when both followers were. None failed when it was killed.

**Cause.** An error reply frees a connection, and the next waiting write goes out on it with no transaction number. A closed connection instead makes PyMongo
empty its pool, and choose a member again for each waiting write.

**Fix.** For 2 s after it has lost the lead with no notice, a member closes a PyMongo connection in place of telling it to retry a write.

**Test.** `tests/e2e/test_pooled_writes.py`, which failed without the fix.

**Cost.** Such a client opens its connections to that member again, and a `getMore` that was waiting for one of them fails.

## What remains

With the leader paused, 5 of the 20 writes still failed in one run. The likely cause is that it answers the writes that had committed before it knows
that it is deposed, which frees their connections.

The Node.js driver skips a write's retry when its monitor sees the leader die first, against MongoDB too. A dead server cannot change that. It was not run again.
