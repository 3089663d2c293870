# KB1360: reads outlasted their user

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** Running and queued reads returned documents up to 14 s after `dropUser`.

**Cause.** Rights were checked once, before the queue, and nothing interrupted a request.

**Fix.** `Call::Finish` checks the rights of every request that has waited, before its reply or error leaves. See [the design
note](../design/rights-at-reply.md). Once a second, the member also interrupts reads whose rights have gone.

**Test.** `tests/e2e/security/test_revoked_requests.py`.
