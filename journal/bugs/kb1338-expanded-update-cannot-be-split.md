# KB1338: an expanded update of very many fields could not be split

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** An update of 350,000 fields with numerals for names ended a stream with `showExpandedEvents` with error 10334, even with the stage that splits.

**Cause.** The leader logs a description only if it fits in one field of an event. Its estimate left out `disambiguatedPaths`, and was too low for removals and truncations.

**Fix.** A second sum bounds the size in an expanded event, and past 16 MiB the update is logged as a `replace`. The test's update does not come to that: it arrives as an `update` of the whole of `by`. The first sum still chooses between parts and
whole values, so other events are as they were. An entry that 0.6.0 logged holds no whole document, and still fails openly.

**Test.** `test_an_update_of_very_many_fields_reaches_a_stream`.

**Why the rest has no fix.** The description of such an old entry is one field of over 16 MiB, and a reply cannot split a field. A `replace`, or a description by whole values, needs the document as it was
then, which neither the entry nor the store has. Leaving out `disambiguatedPaths` would let a consumer take the numerals for places in arrays. `tests/known/test_old_events.py` keeps the case.
