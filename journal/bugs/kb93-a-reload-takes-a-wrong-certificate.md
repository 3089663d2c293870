# KB93: a reload took a certificate that nobody could accept

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** After SIGHUP with another member's certificate, or one of an unknown authority, every new connection failed.

**Cause.** A reload checked only that the file parsed and that the key fitted.

**Fix.** It verifies the chain, the dates and the member's own name, as a peer would. A member whose first certificate did not pass that,
such as a lone one with no authority's file, is not held to it.

**Test.** `test_a_reload_keeps_the_certificate_if_peers_would_refuse_the_new`.

**Cost.** None.
