# KB1750: a validator's `$regexMatch` escaped the limit on caseless ranges

**Found by** a model-run tester.

**How it showed.** A validator took its pattern from a field, and four inserts of a 30 KB pattern held every batch up for 30 s and more. `collMod` also accepted such a pattern as a constant.

**Cause.** The first fix of [KB1685](kb1685-stored-wide-patterns.md) exempted whatever a validator compiled as it ran, and a new validator's expressions were never checked.

**Fix.** Validators use the mechanism of views. Only the patterns that a stored one spells out are exempt, and a new one may not spell out any past the limit.

**Test.** `test_a_new_validator_cannot_bring_in_wide_ranges`.

**Cost.** A validator of 0.6.0 that computes so wide a pattern, or takes it from the document, counts that document as invalid.
