# KB40: one bit of `store/VERSION` deleted the store

**Found by** an independent, model-run check of storage.

**How it showed.** "generation 1" became "generation 0", and the next start deleted every table.

**Cause.** Generation 0 means "being created", so all generations were litter. Older generations were also removed before the newest had opened.

**Fix.** The marker names the first generation before that has a table, so a 0 beside tables is damage to the marker. The start uses the
tables and writes the marker again. Other generations go only once the newest has opened. A checksum would have needed a new store version,
and would only have turned the loss into a refusal.

**Tests.** `CheckTest.AMarkerThatNamesNoGenerationCostsNoTable` and `CheckTest.AGenerationStaysUntilANewerOneOpens`.

**Cost.** None.
