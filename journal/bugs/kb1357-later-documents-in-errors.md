# KB1357: errors quoted later documents to a dropped user

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** A waiting stream's stage failed on a document that was written after the drop, and the error quoted it. A waiting `createIndexes` did
the same.

**Cause.** Only a successful batch checked the user again.

**Fix.** `Call::Finish` checks the rights of every request that has waited, before its reply or error leaves. See [the design
note](../design/rights-at-reply.md).

**Test.** `tests/e2e/security/test_revoked_requests.py`.
