# KB391: an empty argument was dropped, and 03600 was read in base 8

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `index create` with `--partial ""` made a TTL index with no filter, which deleted every old document.
`--expire-after-seconds 03600` gave 1,920 s. `index replace NS NAME "" --unique` left the index as it was, and succeeded.

**Cause.** The commands take an empty string for one that was not given, and the parser guesses each integer's base.

**Fix.** Any empty argument is a wrong command line. Every integer option is decimal.

**Test.** `test_an_empty_argument_does_not_pass_for_a_missing_one` and `test_a_number_with_a_leading_zero_is_decimal`.

**Cost.** A script must leave out an option that it passed as empty, to `serve` too. Hexadecimal numbers are refused.
