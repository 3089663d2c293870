# KB1491: a cheap cursor waited behind long reads at its 4,096th document

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside four long reads, `find({}, {n: 1})` in batches of 10 stopped after 4,090 documents.

**Cause.** A scan splits after 4,096 documents of the cursor's whole life, and the split waits for the turn of long work.

**Fix.** A batch that has not yet become long puts the split off, and reads one piece at a time.

**Test.** `test_a_cheap_cursor_with_a_projection_passes_long_reads_to_its_end`.

**Cost.** A long batch goes parallel only after its first milliseconds.
