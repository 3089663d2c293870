# KB1344: `w: 3` counted a member that held other data

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A write with `w: 3` succeeded while the third member, which had a busier set's store, was still copying.

**Cause.** The leader trusted the position of whatever store a member had.

**Fix.** The leader limits that position by the member's matched log where it records it, so every reader gets the limited one.

**Tests.** `HistoryId.AMemberOfAnUndoneHistoryWithTheSameTermsMatchesNothingAndCopies`.

**What failed.** The simulator showed that one reader needs the raw position. A member that has just copied a store for its unique indexes matches
nothing yet, and was ordered to copy for ever.
