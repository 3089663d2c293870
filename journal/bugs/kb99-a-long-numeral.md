# KB99: `$toDecimal` misrounded a tie that many zeros follow

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** A tie with 200 zeros after it rounded up, and without them down.

**Cause.** The decimal library reads past its buffer on a long numeral.

**Fix.** A numeral is first cut to 36 digits, of which the last is sticky.

**Test.** `Sum.ALongNumeralIsRoundedAsAShortOneIs`.

**Cost.** None.
