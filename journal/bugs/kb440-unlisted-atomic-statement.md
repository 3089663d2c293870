# KB440: a `runAsJob` statement took effect and was not listed

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** An `$inc` of 500 documents with `comment: "runAsJob"` failed in a failover. `jobs list --all` did not show it, so the client repeated it, as the manual allows.
Every document was charged twice.

**Cause.** The statement was small enough to be atomic, and only jobs had records. A client cannot tell which of the two it got.

**Fix.** The entry that commits such a statement also holds a finished record. These are counted apart, so that they cannot push a job out of the list.
Ids now come from a counter on the leader, since probing for a free one would make all such statements conflict.

**Test.** `test_one_that_needs_no_job_is_listed_if_it_changes_anything` and `AtomicOnesDisplaceOnlyEachOther`.

**Cost.** A small statement with that comment leaves the network thread, and logs a record. At first it also read the whole list (KB521).
The record has one more optional field. A leader of an earlier release ignores it, keeps 1,000 of both kinds together, and lists no atomic statement of its own.
