# KB573: two upserts differed from MongoDB 8, and the manual listed neither

**Found by** an independent, model-run check of the clients.

**How it showed.** An upsert that inserts a top-level field such as `$schema` fails with error 52. One whose filter has `$in: []` stores the filter's equalities, and MongoDB 8 stores none.

**Cause.** Updates check field names also when they insert, and take the equalities without asking whether the filter can match.

**Fix.** The behaviour is unchanged. `docs/compatibility.md` lists both differences.

**Test.** None.

**Cost.** None.
