# KB723: pages of unchanged data lost rows

**Found by** an independent, model-run check.

**How it showed.** Paging by `skip` and `limit` lost up to 22% of the rows, because each page could get another plan, and so another order.

**Fix.** Each query has [one order](../design/one-order.md).

**It came back** in a check of 0.6.0, between members. A document with an inner array came and went while a follower was down. That follower applied both writes as one change, so its index was never
marked, and an `$elemMatch` got other bounds and another order there. Now the versions that a step supersedes mark the indexes too, so marks no longer depend on how a member divides the log.

**Tests.** `test_pages.py`, and `QueryPropertyTest`.

**Cost.** Apply makes the keys of a superseded version if an indexed array or subdocument of it differs from the next version's.

**It came back again** for a member that built an index, or migrated, after the last such document had gone. The last of these options was built.

| Option | Obstacle |
|---|---|
| Take the order from bounds that assume every mark | For the marks of a compound index, a sorted page would sort its whole range |
| Log the marks with the build's commit | It misses an array that comes and goes after the commit, before a late member begins |
| Members tell one another their marks | Orders differ until they have, and one member's order changes with no write |
| Keep marks by the index's id from the start marker on, of old and new versions, whether or not the member has begun, and carry them through a migration | Chosen. It needs a new record of the store, and key generation on the write path of every build |

**The rule** is now that every version of a document that existed since the start marker marks the index. While a member's index is not complete, each write marks a `marks/` record with the version that it
removes. A version that stays is seen by the scan or the buffer. A switch, a release or a rebuild moves the old target's marks to that record. The cluster key of a wanted format is marked in the same way.
In a turn in place, which cannot read old versions, the marks come from the new version and from the old fields in the log.

**Tests.** The five in `test_pages_after_jobs.py`. Each gave two orders before.

**Cost.** During a build, a write that changes an indexed array or subdocument makes its old keys once more. A migration no longer clears an index's marks. A replacement does.

**The last case.** The log carries old fields only up to 1 KiB. A member in its turn in place therefore misses a larger version that it never saw whole: one from before the turn, for a build that began in the
turn, or one that a patch both made and removed. The old copy is gone by then, so since 0.7.0 [the leader logs the marks](../design/shared-marks.md). `test_shared_marks.py` has the test.
Later finds are [KB1688](kb1688-cluster-marks-after-a-reversal.md), [KB1689](kb1689-dropped-pieces-marked-only-built-indexes.md) and [KB1690](kb1690-marks-that-differed-under-0-6-0.md).
