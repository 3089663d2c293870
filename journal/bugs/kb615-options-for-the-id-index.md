# KB615: a partial index on `_id` reported success and built nothing

**Found by** an independent, model-run check, as a lead.

**How it showed.** `createIndexes` of `{_id: 1}` with `partialFilterExpression`, `sparse` or `hidden` succeeded, and no such index was there.

**Cause.** The catalog takes any index with that key for the one that every collection has.

**Fix.** The leader refuses the three options with error 197. MongoDB's source allows none of them there either. `unique` is still accepted, since it holds. Old log entries replay as before.

**Test.** `test_an_option_that_the_id_index_cannot_have_is_refused`.

**Cost.** An application that sends such a request must leave the option out.
