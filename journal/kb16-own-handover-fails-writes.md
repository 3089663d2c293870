# KB16: at a handover that a member decided on, writes that waited for a pooled connection failed with no retry

**Found by** the project's own journal. An independent, model-run check repeated it: 20 errors from 30 threads on 10 connections.

**Cause.** PyMongo sends such a write without a transaction number once it has marked the server unknown. Only `replSetStepDown` and a stop
told drivers beforehand.

**Fix.** A leader whose log hangs, or that is late with an index, first stops calling itself primary, and takes writes for 0.5 s more. There is
no notice if its writes do not finish anyway. Giving it after the 2 s of a hang broke that promise, so it begins at 1.5 s, and ends if the
disk recovers.

**Test.** `Health.ALeaderWhoseLogHangsGivesNoticeWhileItsWritesStillCommit`.

**Cost.** New writes wait about 0.5 s longer at such a handover, and up to that long if the leader's log hangs for 1.5 to 2 s.

**What remains.** A handover whose writes hang has no notice, and the Node.js driver does not retry some writes when a leader dies. Neither
was run again.
