# KB1685: a stored `$regexMatch` or view still meets the limit on caseless ranges

A model-run test of the fix for [KB1233](kb1233-validator-under-lock.md) found it.

**How it shows.** Release 0.6.0 stores a validator whose `$regexMatch` has caseless ranges of over 50 million characters. After the upgrade, valid inserts get error 121 on some threads. Under
`validationLevel: "moderate"`, an update that makes a document invalid is stored. A view with such a pattern gives error 51091.

**Cause.** An expression compiles its pattern as it is evaluated, into a cache of its thread. The exemption for stored patterns spans only the parsing of a validator. The error then makes both the old and the
new document count as invalid. Views have no exemption.

**Fix for validators.** The exemption spans their evaluation too. A pattern that a validator takes from the document is thus exempt as well, as it was in 0.6.0.

**Views are still open, and no code was tried.** A view's stages are parsed together with the request's, so the same exemption would lift the limit for every request on a view.
Looking a refused pattern up in the catalog would avoid that.

**Test.** `test_a_stored_validators_expression_keeps_its_wide_ranges`, and `tests/known/test_old_wide_patterns.py` for the view.
