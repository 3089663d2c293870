# Sums that do not depend on the scan

## The problem

An index may change a query's speed, never its result. But an index changes the order in which `$group` sees documents, as does
the storage format, and floating-point addition is not associative. The same firm's total could differ between two members, or
before and after a build.

## Options

Each summed about 100,000 doubles in 100 shuffled orders. *Prices* are amounts below 100,000 with two decimals. *Cancelling* are
such amounts scaled by up to 2⁵⁹, each with its negation, plus one cent. Times are the best of five, with `-O2`, on one core of a
busy AMD EPYC machine, using `expr::Sum` as of 18fafa1.

| Option | Distinct totals: prices | Distinct totals: cancelling | ns for each addition |
|---|---|---|---|
| One double | 69 | 100 | 0.5 |
| Two doubles (compensated) | 1 | 83 | 1.2 |
| Exact columns, rounded once | 1 | 1 | 14 to 22 |

Compensation is enough for ordinary prices, but it only makes a difference rare. Two more were rejected on paper. Sorting the
inputs takes memory in proportion to the group. A fixed accumulator over the whole range takes over 500 bytes for each group with
doubles, and over 5 KB with decimals.

## The decision

`WideNumber` keeps a sparse list of 128-bit columns and defers every carry until the total is read. Doubles use base 2³² and
decimals base 10, through the same code. Amounts of money share one exponent, so a decimal total is a single column.

Decimals are summed this way too, because the library's addition rounds at 34 digits and so also depends on order:
1E+40 + 0.01 − 1E+40 is 0 or 0.01. It costs 16.5 ns for each addition against the library's 13.6, and 310 ns to read a total.

Integers are summed in 128 bits, and take a wider type only if the final total needs it.

## What remains

- A sum of decimals and doubles together rounds the doubles' exact total to 34 digits before adding it. It is independent of
  order, but not exact.
- `$add` is not a sum in this sense: its operands have a fixed order, and it rounds after each, as MongoDB does.
- Among equal values of different types, such as 1 and 1.0, `$min`, `$max`, `$addToSet` and a group's `_id` keep the first seen.
