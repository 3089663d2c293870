# KB1281: 15 equalled 105 in native digits

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Under `ar` with `numericOrdering`, a `deleteMany` of invoice 15 also deleted 105 and 1005. An index gave another answer than a
scan.

**Cause.** ICU's comparison skips the start that two strings share, and did not go back to the start of a number or of a run of some marks. Its keys
were right.

**Fix.** Strings are compared by their keys unless both are ASCII. Long strings first compare the first 128 bytes of their keys, which ICU makes
lazily. Adding `numericOrdering` to the old list of exceptions was rejected, since normalization and strength 5 differed too. A partial index is built
again if its filter has a string and its collation has one of those three options, or if its filter has a string outside ASCII. Shifted and backwards
collations already compared by keys.

**Test.** `Collator.HasOneOrderInEveryLocaleAndScript`, `test_numbers_in_native_digits_have_one_order` and
`PartialFilter.OnlyAFilterThatOnceHeldOtherDocumentsHasANewKeyVersion`.

**Cost.** A comparison outside ASCII makes two keys. That was not measured.
