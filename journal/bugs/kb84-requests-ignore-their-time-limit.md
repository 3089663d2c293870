# KB84: some requests ignored `maxTimeMS` and `killOp`

**Found by** an independent, model-run check of users, limits and overload.

**How it showed.** `$bitsAnySet` of 64,000 bits over a million numbers, `$sortArray` by 1,000 fields and `$all` below a name of 1 MB ran for
minutes.

**Cause.** Work was counted for each condition and document, and not for each element.

**Fix.** Bits, patterns, the conditions of `$elemMatch`, comparisons in a sort of an array, the search for a variable and the bytes that a
stage copies all count as work. The long name is refused by the memory account (KB81).

**Test.** `FilterTest.EachElementOfAnArrayCountsAsWork`.

**Cost.** A counter for each of those steps.
