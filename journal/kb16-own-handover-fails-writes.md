# KB16: at a handover that a member decided on, writes that waited for a pooled connection failed with no retry

**Found by** the project's own journal. An independent, model-run check repeated it: 20 errors from 30 threads on 10 connections.

**Cause.** PyMongo sends such a write without a transaction number once it has marked the server unknown. Only `replSetStepDown` and a stop
told drivers beforehand.

**Fix.** A leader whose log hangs, or that is late with an index, first stops calling itself primary, and takes writes for 0.5 s more. There is
no notice if its writes do not finish anyway. Giving it after the 2 s of a hang broke that promise, so it begins at 1.5 s, and ends if the
disk recovers.

**Test.** `Health.ALeaderWhoseLogHangsGivesNoticeWhileItsWritesStillCommit`.

**Cost.** New writes wait about 0.5 s longer at such a handover, and up to that long if the leader's log hangs for 1.5 to 2 s.

**What remains.** The same errors when a leader dies or its writes hang, and the Node.js driver's missing retries, are the drivers' own. They
were not run again.
