# KB1365: `clusterMonitor` could not page a list of collections

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** The `getMore` of `listCollections` got error 13.

**Cause.** `getMore` demanded `read`, besides the rights that its cursor had needed.

**Fix.** It demands only the cursor's rights.

**Test.** `tests/e2e/security/test_revoked_requests.py`.
