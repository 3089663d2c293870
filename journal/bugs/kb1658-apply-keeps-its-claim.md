# KB1658: apply kept its claim on the disk after the entry had shrunk

**Found by** a model-run test of the fix for [KB1582](kb1582-apply-waited-for-unneeded-room.md), which caused it. No release has it.

**How it showed.** A follower discarded its build to apply a write with 120 MB of entries. From then on its build waited with 289 MiB free, and it flushed over 300 times in 15 s.

**Cause.** Only a request for room ended the claim. Weighed again, the entry was too small to ask.

**Fix.** The claim ends whenever entries have been applied. One that still has to wait claims its room again at once.

**Test.** `test_the_claim_ends_though_the_entry_has_shrunk`.
