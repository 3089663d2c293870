# KB1811: a validator of 0.6.0 that passed a wide pattern through an expression refused every write

**Found by** a model-run tester of the fix of KB1750, which caused it.

**How it showed.** With the pattern in `$literal`, `$cond` or `$let`, each valid insert got error 121 after the upgrade.

**Cause.** Only a pattern that stood directly in `regex` was exempt from the limit on caseless ranges.

**Fix.** Where a definition computes a pattern, each text in it is judged as a caseless pattern. A stored one is exempt, and a new one is refused.
A pattern that is built from parts, or taken from a document, still meets the limit (KB1685).

**Test.** `test_a_stored_validator_keeps_a_wide_pattern_that_it_only_passes_on`.

**KB1841.** A model-run tester found that this refused wide patterns that were not caseless, and took any field named `regex` for an expression. Now only an expression with `input` counts, and only
one whose options may have `i` makes the texts caseless. `test_wide_ranges_that_are_not_caseless_have_no_limit` shows it.
