# KB1685: a stored `$regexMatch` or view still meets the limit on caseless ranges

A model-run test of the fix for [KB1233](kb1233-validator-under-lock.md) found it.

**How it shows.** Release 0.6.0 stores a validator whose `$regexMatch` has caseless ranges of over 50 million characters. After the upgrade, valid inserts get error 121 on some threads. Under
`validationLevel: "moderate"`, an update that makes a document invalid is stored. A view with such a pattern gives error 51091.

**Cause.** An expression compiles its pattern as it is evaluated, into a cache of its thread. The exemption for stored patterns spans only the parsing of a validator. The error then makes both the old and the
new document count as invalid. Views have no exemption.

**Fix for validators.** The exemption first spanned their evaluation too, which caused [KB1750](kb1750-validator-escaped-the-limit-on-ranges.md). They now share the fix for views.

**Fix for views.** A view's stages are parsed together with the request's, and an expression compiles on any thread, so the same exemption would lift the limit for every request on a view. Instead a read of
a view exempts just the patterns that its stages spell out, until the process ends. A new view may not spell out such a pattern, even as a literal, so no client can add to them.

**Test.** `test_a_stored_validators_expression_keeps_its_wide_ranges` and `test_a_stored_view_keeps_its_wide_ranges`.

**Cost.** Each read of a view walks its stages once more. Once it has been read, a request may use that very pattern too.

**Left.** A pattern or options that a view computes, or takes from a document, meet the limit as those of any request do.

**Expected failure.** `test_a_computed_pattern_keeps_its_wide_ranges` in `tests/known/test_stored_by_0_6_0.py`. It covers views and validators, with a pattern from parts or from a field.
