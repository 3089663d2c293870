# KB1259: an aborted way back damaged MongoDB's copy

**Found by** an independent, model-run check of release 0.6.0.

It left MongoDB's TTL indexes at 68 years, which only a finish undid. After the real move, the next way back resumed the rehearsal's, and dropped every
collection whose original had gone.

**Fix.** A way back now leaves the times alone, since MongoDB's block already stops expiry. A mirror whose block was lifted never resumes, and the next way back
replaces it. Giving up a way back of release 0.6.0 restores the times that it saved.

**Test.** `test_a_rehearsal_with_a_way_back_leaves_nothing_behind` in `mirrors/test_giving_up.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
