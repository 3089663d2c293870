# KB1356: a dropped user read later documents through `findDuplicates`

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** The request waited for a thread, its user was dropped, and the reply quoted documents that were written afterwards.

**Cause.** Rights were checked before the queue, and the search takes its snapshot when it begins.

**Fix.** `Call::Finish` checks the rights of every request that has waited, before its reply or error leaves. See [the design
note](../design/rights-at-reply.md).

**Test.** `tests/e2e/security/test_revoked_requests.py`.
