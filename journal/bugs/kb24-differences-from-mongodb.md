# KB24: the positional `$` and `{a: null}` differ from one release of MongoDB

**Found by** the project's own [differential tests](../design/differential-testing.md).

**How it showed.** The positional `$` differed from MongoDB 8.0's in 44 of 10,000 filters, and `{a: null}` does not match the type undefined.

**Cause.** MongoDB 7.0 and 8.0 disagree with each other in both.

**Fix.** None is needed: each case was run on Underway, MongoDB 7.0.34 and 8.0.23, and none differed from both.

| Cases | Same as both | As 7.0 only | As 8.0 only | As neither |
|---|---|---|---|---|
| The topic `position`, seeds 500,000 to 519,999 | 19,890 | 110 | 0 | 0 |
| Random filters with nested arrays, negations and positions in paths, for `a.$.hit` | 3,941 | 0 | 0 | 0 |
| 70 filters on null and undefined, over 17 documents, with no index and with each of two | 90 | 0 | 120 | 0 |

**Test.** `tests/cases/compare.py --topics position`, against either release.

**Cost.** None.
