# KB401: a follower that stepped aside again ended the retries of a direct client

**Found by** an independent, model-run check of the fix for KB21, which caused it. No release has it.

**How it showed.** A Node.js client sent long reads directly to a follower that lacked an index. They were ended at 8 s and retried there, and ended again at 70 s.

**Cause.** Each time the member stepped aside, it ended all earlier reads, also those that had come back for want of another member.

**Fix.** It ends only those that began since it last returned.

**Test.** `ReadRelief.AReadThatCameBackOutlastsTheNextStepAside`.

**Cost.** None.
