# KB79: partial filters could stop all writes, or take every member's memory

**Found by** an independent, model-run check of limits and guards.

**How it showed.** One insert of an array of 250,000 numbers, under a filter of 2,000 conditions, stopped apply for 15 s. And 29 requests
for 63 indexes with filters of 59 KB took 3 GiB on every member, again at each start.

**Cause.** The leader counted only the entries that a document makes, and not the work of deciding whether it has any. Nothing bounded
the catalog as a whole.

**Fix** (`src/index/budget.h`). The leader refuses an index that takes a collection past 512 conditions, or the set past 256 MiB of
definitions as estimated once parsed. It adds a bound on the matching to a document's cost before it matches anything. The limits are not
in the parser or the catalog, since apply must accept what earlier releases logged.

**Not fixed.** Definitions and log entries that an earlier release accepted cost what they did. A document that is older than its partial
indexes can still be deleted, and apply then matches it against up to 512 conditions.

**Test.** `tests/e2e/test_index_budgets.py`.

**Cost.** Three new limits. A write under a partial index passes over the document's top fields once more, unless conditions times bytes
is under 16 KiB. Each `createIndexes` that starts a build adds up all definitions.
