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
is under 16 KiB. Each `createIndexes` that starts a build adds up all definitions. A write pays for
parsing each filter that is past the budget.

## Many partial indexes over one older document

**How it showed.** Each index still had a pass of its own. Deleting an array of 1,200,000 numbers under 63 partial indexes paused other writes for 1.9 s with
8 conditions in each filter, and for 5.3 s with 3, which are tried in turn.

**Fix.** When a stored document of 256 KiB or more changes under four or more partial indexes, all their filters share one pass, on the leader and in apply
(`PartialFilter::Together`). Both pauses are now 0.03 s. Each figure is one run on a loaded machine.

**Test.** `test_the_partial_indexes_of_an_older_document_share_one_pass`, and `FiltersThatShareAPassAnswerAsEachDoesAlone`.

**Cost.** A comparison of the size for each changed document. The shared pass reads all that any filter names, even if a first condition would have decided.

**Filters that 0.4.1 accepted** were measured too: 630 different ones of 2,000 conditions. The member takes 165 MiB where 0.4.1 took 378. Inserting 200 documents under 63 that
are past the budget took 12.5 s of processor time where 0.4.1 took 2.9, and paused other writes for 0.6 s under both.
