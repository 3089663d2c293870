# KB1411: one transaction within the limits was always refused as an overload

**Found by** a model-run tester of this release's fixes.

**How it showed.** On an idle leader, a change of 100,000 documents with `_id`s of 130 bytes got a retryable error 262 at every try.

**Cause.** Its memory passed the 256 MiB that all transactions share.

**Fix.** A transaction may pass that share while the others together hold at most 16 MiB. Its own limits bound it.

**Test.** `test_an_idle_leader_takes_a_transaction_within_the_limits`.

**Cost.** By those limits, transactions can hold about 100 MiB more. Others are refused meanwhile.
