# KB1068 and KB1069: a late index, and a pause that grew with the collections

**KB1068.** An index has its event when the set commits it, but a leader lists it only once its own copy is ready. A mirror that listed in between finished without the index.
The first fix (`88be2b1a`) listed every collection's indexes again in the pause. That was KB1069.

**Fix.** The mirror asks an Underway source for the committed indexes, in a linearizable read. That list changes exactly when there is an event, so the pause needs to list only what was redefined.
A second cause showed on reading: a drop or rename in the target, while indexes were being matched, had every collection listed again. Now only the collection that loses its name is.

**Not built.** Listing everything once more just before the pause. A build can commit after that listing too, so the mirror would also have had to remember each event since.

The pause in seconds, between idle sets of one, through a relay that held each request to the target for 10 ms. The six runs of a row ran at once on four cores.

| Source | Before | After |
|---|---|---|
| 500 collections in one database | 5.80, 5.84, 5.82 | 0.21, 0.21, 0.24 |
| 100 databases of one collection | 2.33, 2.34, 2.32 | 1.26, 1.26, 1.26 |

The second row is KB1090: views have no events, so the pause lists each database.

**Tests.** `mirrors/test_pause.py` failed before the fix. `mirrors/test_finish_beside_a_build.py` guards KB1068.
