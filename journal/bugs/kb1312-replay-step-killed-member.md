# KB1312: small updates of large documents put a migrating member in a crash loop

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** One step of the replay rewrote 600 documents of 1 MiB. The flush did not fit, and every start repeated the step.

**Cause.** A step was bounded by the buffer's values, which for a patch or a delete are a few bytes.

**Fix.** A step first reads the stored documents, in order, and stops once the larger of their old and new sizes fill it. Those reads were needed
anyway. Sizes in the buffer's records would not have rescued a buffer that 0.6.0 wrote. A failed flush now also counts toward the hold after three
deaths.

**Tests.** `InPlaceTest.AStepOfTheReplayIsBoundedByTheDocumentsThatItRewrites`. The count toward the hold has no test of its own.

**Not covered.** In the case that showed it, the member no longer exits, but it was still waiting for disk space when the script ended (KB826).
