# KB4: the plan chose among equal numbers of different types

**Found by** the project's own earlier work, and listed in its manual.

**How it showed.** `$max`, `$min`, `$addToSet`, `distinct` and a group's `_id` gave 10, 10.0 or the decimal 10.00 by different indexes. A
sum of doubles and decimals kept only 32 digits of the doubles.

**Cause.** Each kept the first of the equal values that it met.

**Fix.** The narrowest type stands for them, and then the least bytes. A scan skips the rest of a value only when no better form of it can
exist. `$addToSet` gives its values in order. The doubles' sum is converted to decimal exactly.

**Test.** `test_the_plan_does_not_choose_among_equal_numbers` and `Sum.DoublesJoinDecimalsExactly`.

**Cost.** `distinct` reads every index entry of a value that is a decimal, a whole double or a small 64-bit integer. `$addToSet` uses a tree
in place of a hash table.
