# KB632: failing name servers passed for a name that is gone

**Found by** an independent, model-run check of the fix of KB580.

**How it showed.** With `hosts: files dns myhostname` in `nsswitch.conf`, and name servers that gave SERVFAIL, a leader's death still stopped the set.

**Cause.** That fix dropped a name's last addresses on `EAI_NONAME`, guessing that a name server had said so. But glibc reports the verdict of the last source alone.

**Fix.** Only a new answer replaces the last. The handshake shows who is at an address.

**Test.** `ConnectorTest.AnAddressOutlastsLookUpsThatFail`. It replaces a test that expected the addresses to be dropped.

**Cost.** Deleting a member's name does not keep running members from reaching it at its old address.
