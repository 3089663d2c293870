# KB1229: a sliding `$min` crashed the leader

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A window over numbers in Arabic digits ended the leader with SIGSEGV, and the driver's retry ended the next.

**Cause.** The window's tree was ordered by a comparison that was not transitive, so a search missed a value that the tree held.

**Fix.** That of [KB1281](kb1281-one-order.md).

**Test.** `test_numbers_in_native_digits_have_one_order`.
