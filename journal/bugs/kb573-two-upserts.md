# KB573: two upserts differed from MongoDB 8, and the manual listed neither

**Found by** an independent, model-run check of the clients.

**How it showed.** An upsert that inserts a top-level field such as `$schema` failed with error 52. One whose filter has `$in: []` stores the filter's equalities, and MongoDB 8 stores none.

**Cause.** Updates check field names also when they insert, and take the equalities without asking whether the filter can match.

**Fix.** An upsert that inserts takes the names that an insert takes. Fourteen forms then stored the same documents as on MongoDB 8.0.23. The second difference stays, and
`docs/compatibility.md` lists it: to drop the equalities would store a document without the fields that a working program expects.

**Test.** `Upsert.TakesTheFieldNamesThatAnInsertTakes`.

**Cost.** None.
