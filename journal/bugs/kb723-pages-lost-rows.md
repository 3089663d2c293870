# KB723: pages of unchanged data lost rows

**Found by** an independent, model-run check.

**How it showed.** Paging by `skip` and `limit` lost up to 22% of the rows, because each page could get another plan, and so another order.

**Fix.** Each query has [one order](../design/one-order.md).

**It came back** in a check of 0.6.0, between members. A document with an inner array came and went while a follower was down. That follower applied both writes as one change, so its index was never
marked, and an `$elemMatch` got other bounds and another order there. Now the versions that a step supersedes mark the indexes too, so marks no longer depend on how a member divides the log.

**Tests.** `test_pages.py`, and `QueryPropertyTest`.

**Cost.** Apply makes the keys of a superseded version if an indexed array or subdocument of it differs from the next version's.

**What is still open.** A member that builds an index, or migrates, after the last such document has gone never sees it. `tests/known/test_differing_marks.py` shows that. These were considered, and none was built:

| Option | Obstacle |
|---|---|
| Take the order from bounds that assume every mark | For the marks of a compound index, a sorted page would sort its whole range |
| Log the marks with the build's commit | It misses an array that comes and goes after the commit, before a late member begins |
| Members tell one another their marks | Orders differ until they have, and one member's order changes with no write |
| Keep marks by the index's id from the start marker on, of old and new versions, whether or not the member has begun, and carry them through a migration | This would close it. It needs a new record of the store, and key generation on the write path of every build |
