# KB572: another client's write to a later document failed a sorted `findAndModify`

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** A filter divided by zero on the invoice that sorted last. The statement passed alone, but failed 352 of 500 times while another client wrote that invoice.

**Cause.** Only the plan put off such a failure (KB291). A statement also tests each document that is written while it runs, and there any failure ended it.

**Fix.** A statement for one document keeps such a failure with the document's sort key, until the document changes again. It fails only if that key comes before its choice's,
or if nothing matches. So one with no sort takes any match. The finder's script has no failure in 500.

**Test.** `AFilterThatFailsOnAnothersChangePastTheChoiceIsIgnored` and `ThatFailureCountsOnceItIsReachedUnlessItHasBeenMended`.

**Cost.** A statement keeps up to 16 MiB of such failures. Past that it fails, as before.
