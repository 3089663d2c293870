# KB1685: a stored `$regexMatch` or view still meets the limit on caseless ranges

This bug is open. A model-run test of the fix for [KB1233](kb1233-validator-under-lock.md) found it.

**How it shows.** Release 0.6.0 stores a validator whose `$regexMatch` has caseless ranges of over 50 million characters. After the upgrade, valid inserts get error 121 on some threads. Under
`validationLevel: "moderate"`, an update that makes a document invalid is stored. A view with such a pattern gives error 51091.

**Cause.** An expression compiles its pattern as it is evaluated, into a cache of its thread. The exemption for stored patterns spans only the parsing of a validator. The error then makes both the old and the
new document count as invalid. Views have no exemption.

**No fix was tried.** The exemption could span `Validator::Check`, though a pattern that comes from the document must keep the limit. A view's stages would need it too.

**Test.** `tests/known/test_old_wide_patterns.py`.
