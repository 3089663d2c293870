# The key encoding

## Problem

Keys must order under `memcmp` as values do, with equal numbers of four types sharing one key. The
common keys are small integers, dates, strings and ObjectIds, and an index build makes one for each
document. Invoices also hold decimals, so those must be exact and not enormous.

## Options for numbers

Only the last was built. The sizes of the others are worked out, not measured.

| Option | 9000 | Double 19.99 | Decimal 19.99 | Why not |
|---|---|---|---|---|
| Every number as a double, then a remainder | 10 bytes | 10 | 14 | Triples the commonest key |
| Every number as decimal digits | 4 | 28 | 5 | A double's exact expansion needs big-number arithmetic |
| Whole part, then the double below, then digits if needed | 3 | 11 | 14 | Chosen |

The chosen form needs one fact: rounding toward zero is monotonic. So (double below, digits) orders
all numbers, and the whole part in front is a short cut that integers never go past.

MongoDB compares a double with a decimal after rounding the double to 34 digits. We compare exactly.
The two differ only for a decimal that equals a double's first 34 digits.

Strings escape both `00` and `01`, so that one `00` ends them and no key is a prefix of another. The
usual `00 ff` escape is not prefix-free, and flipping such a key does not reverse its order.

## What the key loses

Covered queries need the type, the decimal scale, missing against null, and the fields' order in the
document. MongoDB gets the last two wrong (the recorded cases show missing coming back as null). We
keep them in the entry's value, which is empty in the common case, and decide entry by entry whether
to read the document. So one odd document does not end covering for its whole index.

## Measurements

At c1a4ac0, one thread, best of 7 runs of 200,000 calls on a shared 32-core machine under load, on an
invoice of 8 fields:

| Key of | ns | All keys of a document for | ns |
|---|---|---|---|
| Integer | 9 | `{firm: 1}` | 45 |
| Date | 8 | `{firm: 1, day: -1}` | 64 |
| Short string | 13 | `{firm: 1, total: -1}`, a decimal | 155 |
| Decimal 19.99 | 78 | `{"lines.sku": 1}`, 3 elements | 231 |

## Checks

The comparison and the encoding both round decimals through Intel's library, so agreeing with each
other on 400,000 random pairs is not enough. A ladder of 40 values in a known order checks both.

Comparing sorts with mongod 7.0.34 found two mistakes in key generation before the format froze: an
empty array at a named position (`a.0`) is keyed as undefined, and a position in one array is parallel
to another array.
