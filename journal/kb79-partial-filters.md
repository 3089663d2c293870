# KB79: partial filters could stop all writes, or take every member's memory

**Found by** an independent, model-run check of limits and guards.

**How it showed.** One insert of an array of 250,000 numbers, under a filter of 2,000 conditions, stopped apply for 15 s. And 29 requests
for 63 indexes with filters of 59 KB took 3 GiB on every member, again at each start.

**Cause.** The leader counted only the entries that a document makes, and not the work of deciding whether it has any. Nothing bounded
the catalog as a whole.

**Fix** (`src/index/budget.h`). The leader refuses an index that takes a collection past 512 conditions, or the set past 256 MiB of
definitions as estimated once parsed. It adds a bound on the matching to a document's cost before it matches anything. The limits are not
in the parser or the catalog, since apply must accept what earlier releases logged.

**What earlier releases accepted, and documents older than their indexes.** No refusal helps there, so the work itself had to shrink.
A large document is now matched in one pass, whatever the number of conditions (`src/index/one_pass.cc`): all paths are followed as a
tree, and each keeps the least and greatest value of each type, and the listed values that it met. Deleting an array of 400,000 under 500
conditions had taken 17.9 s of processor time. Equal filters are parsed once, and those past the 256 MiB are parsed at each use
(`src/index/partial_filter.h`). Skipping the filter for a delete was weighed: it would not help an old insert or a build, and would write
tombstones for entries that never were.

**Test.** `tests/e2e/test_index_budgets.py`, and `PartialFilterTest`, which compares the pass with the filter on random cases.

**Cost.** Three new limits. A write under a partial index passes over the document's top fields once more, unless conditions times bytes
is under 16 KiB. Each `createIndexes` that starts a build adds up all definitions. A huge document still costs one pass for each index, as under indexes that are not partial. A write pays for
parsing each filter that is past the budget.
