# KB320: deleting one huge array under many indexes paused all writes

**Found by** the project itself, while it measured [KB79](kb79-partial-filters.md).

**How it showed.** A document with an array of 1,200,000 equal numbers was older than its 63 indexes on that array. Deleting it paused other writes for 10 s.

**Cause.** Apply leaves a deleted document's entries to the background once they pass 64 MiB. But it counted only entries, and here each index has one, which takes a
pass over the array to find. It also listed every index's entries before it left them.

**Fix** (`src/store/batch.cc`). Repeated keys count as they do on the leader. Past the limit, ready indexes are left over without a look at the document. The pause is now
about 1 s, which is the work of the 64 MiB that any one write may take. The machine was loaded.

**Test.** `RepeatsTest` in `tests/unit/apply/leftovers_test.cc`.

**Cost.** A comparison for each index of a changed document. After such a delete, reads of all the later indexes check for its entries until they are removed. The delete itself
still waits while the leader weighs each index, and an index that is being built still costs its pass in apply.
