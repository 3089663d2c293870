# KB350: a retried bulk write ran one statement twice

**Found by** an independent, model-run check of the last fixes.

**How it showed.** A new PyMongo client's first request was a bulk write of over 48 MB, and the leader stepped down before it replied. One `$inc` ran twice, with no error.

**Cause.** Since KB221's fix a handshake had no `$clusterTime`. So only the retry carried one, was 88 bytes longer, and the driver moved its last statement to the next transaction number.

**Fix.** A handshake's reply has the least cluster time, signed by no set. It is as long as a real one, and replaces none.

**Test.** `test_a_new_clients_first_request_is_as_long_as_its_retry`.

**Cost.** None.
