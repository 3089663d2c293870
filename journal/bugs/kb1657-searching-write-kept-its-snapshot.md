# KB1657: a write in a long search kept a full disk from being freed

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside an `updateMany` with a slow filter, deleting another collection's 250 MB freed nothing for two minutes, and inserts were refused.

**Cause.** On a full disk the member interrupted only four kinds of read. A statement job looked at its snapshot only between two batches.

**Fix.** Every long search of a write is listed in `Searches` with its snapshot and a way to end it. The member ends the oldest that is in the way, after all readers.
An ordinary write fails, and a job searches again from its last batch. `explain`, `validate` and `dbHash` now count as reads.
Interrupting old write requests by their age alone was rejected: they may only be waiting for a member, or for their job.

**Test.** `tests/e2e/disks/test_long_searches.py`.

**Cost.** While the disk stays full and dead data keeps arriving, a search of over 9 s may not reach its end.

A second tester found the same, as KB1613.
