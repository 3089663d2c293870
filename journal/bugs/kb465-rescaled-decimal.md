# KB465: an `$inc` or `$mul` that kept a value rewrote it

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** `$mul` by 1.0 turned the decimal 5 into 5.00000000000000, and counted it as modified. MongoDB changes nothing.

**Cause.** The result was always stored.

**Fix.** A result of the same type and value leaves the field as it is. That includes the sign of a zero.

**Test.** `test_arithmetic_that_keeps_a_value_keeps_its_digits`.

**Cost.** One comparison in each `$inc` and `$mul`.
