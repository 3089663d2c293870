# KB640: after a start just before a certificate was valid, a reload took any wrong one

**Found by** an independent, model-run check of the fix of KB581.

**How it showed.** A member started seconds before its certificate's first valid moment, and then served well. The next reload took another host's file.

**Cause.** A certificate was judged only when it was loaded.

**Fix.** Before a reload takes a wrong file, it also judges the certificate in use again.

**Test.** `test_a_reload_keeps_a_certificate_that_became_good_after_it_was_loaded`. It needs no clock: there the certificate gains its authority.

**Cost.** None.
