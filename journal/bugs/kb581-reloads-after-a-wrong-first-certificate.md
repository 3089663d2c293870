# KB581: after a start with an expired certificate, reloads took any wrong one

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A member started with an expired certificate, which a reload renewed. A later reload took another host's file, and every new connection failed.

**Cause.** The check of KB93 applied only if the process's first certificate had passed it.

**Fix.** It applies once any certificate that the process has used has passed it.

**Test.** `test_reloads_are_checked_once_one_has_mended_a_wrong_first_certificate`.

**Cost.** None.
