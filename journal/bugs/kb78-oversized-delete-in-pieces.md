# KB78: deleting an oversized document in pieces took gigabytes at apply

**Found by** an independent, model-run check of jobs.

**How it showed.** `deleteMany` or `findOneAndDelete` of a document whose later indexes gave it 4.8 GB of entries ended the member, again at
each start. `deleteOne` took 186 MiB.

**Cause.** Pieces are prepared in a layer, which holds each change whole, since it may be withdrawn. Only a step's own batch leaves entries
over to remove gradually.

**Fix.** Preparation gives up on such a delete, and the step of the commit makes it. The log is as before, so a member that was ending at
each start gets through once it is upgraded. Keeping these deletes out of pieces on the leader would not have helped it.

**Test.** `LeftoversTest.AreAlsoLeftByADeleteInPieces`.

**Cost.** None. A follower of an earlier release still applies such a delete whole.
