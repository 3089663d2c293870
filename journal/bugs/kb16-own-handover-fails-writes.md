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

**First fix, undone.** For 2 s after it had lost the lead with no notice, a member closed a PyMongo connection in place of telling it to retry a write.
That caused [KB351](kb351-pymongo-skips-part-of-a-bulk-write.md). The fix below covers this case too.

**Test.** `tests/e2e/test_pooled_writes.py`.

## A leader that was paused

**How it showed.** In 6 of 12 pauses of 3 s, 1 to 9 of the waiting writes still failed.

**Cause.** The guess, that late replies of success free the connections, was wrong: those six runs had none. The failed writes went out with no transaction number
after all ten connections had been closed, so the driver had opened new ones for them.

**Fix.** For 2 s after it has lost the lead with no notice, a member refuses such a write with the labels of overload. Nothing has run, and PyMongo then sends any write
again. None failed in 12 pauses, in which 38 were refused so. Closing the connection at its handshake was rejected: reads would have failed too.

**Test.** `test_one_that_has_lost_its_number_is_resent_after_the_leader_was_paused`.

**Cost.** None.

## What remains

The Node.js driver skips a write's retry when its monitor sees the leader die first, against MongoDB too. A dead server cannot change that. It was not run again.
A PyMongo that does not know the labels of overload, or a write with no number that arrives before the woken leader knows that it is deposed, can still get an error.
`tests/known/test_drivers.py` shows the first, with those retries switched off. It fails in the same way with PyMongo 4.10, and passes with 4.18's defaults.
