# KB1289: a `$lookup` from a view gave other results in pages

**Found by** an independent, model-run check of 0.6.0. Of 200 customers, 150 got another first invoice with `$skip` and `$limit`.

**Cause.** The first inputs were joined in the order of an index. Once their work equalled the collection's size, the rest read a hash table, which has the stored order.

**The same mistake elsewhere.** A join with a collection changed its order after one input that a partial or sparse index did not serve. So did a view's `$unionWith`, and a view whose own filter
has an index on the joined path.

**Fix.** Each input decides for itself. If an index narrows its join, a plan serves it, and it does not count towards hashing. Otherwise its matches have the stored order, by a plan or by the table.
Asking for the stored order in every join was rejected, since "the latest invoice of each customer" would then sort all of a customer's invoices.

**Test.** `tests/e2e/queries/test_joins.py`.

**Cost.** Where an index has the joined path, a hashed join still plans each input. A union in a joined view sorts what it finds by an index.
