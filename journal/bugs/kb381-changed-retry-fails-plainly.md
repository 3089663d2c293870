# KB381: a retry of a committed write failed as if nothing had changed

**Found by** an independent, model-run check of the stock clients. The fix for KB121 caused it.

**How it showed.** After a failover, stored writes failed with a plain error 117. They held an object that other code changed, or a value that was encrypted with a new nonce.

**Cause.** Drivers encode a retry again. Its checksum then differs, so it is taken for another write with the same number.

**Fix.** That error has the label `NoWritesPerformed`. On a retry, a driver then reports its first attempt's error, whose outcome is unknown. A second write still gets 117.
The first reply cannot be given: a member cannot tell such a retry from a second write, which would be acknowledged and lost.

**Test.** `test_a_retry_whose_values_have_changed_leaves_the_first_outcome_unknown`.

**Cost.** None.
