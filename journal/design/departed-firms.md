# A firm that has moved

**Problem.** There is no router, so an application with an old map goes on asking the old set. That set refused the firm's writes, but answered its reads, first with stale
documents and then with none (KB1912). A move also knew only one field for all collections (KB1913). A model-run review found both by using the manual.

## Hiding the documents

The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Remove the documents as part of `finish` | It takes as long as the firm is large, and ends the quick way back |
| Filter each plan's results | Skips, limits, counts, covered plans and reducers all act before that |
| Filter in the store's cursors | An index entry does not have the firm, and builds must see every document |
| Add `$nin` to each filter | The planner takes it for bounds. Any index on the firm then looks useful, orders change, and a join no longer sees that it scans, so it never hashes |
| **Add a condition that gives no bounds, where every plan is opened** | |

No kind of plan knows of departures. The shortcuts that skip documents, such as a count of everything, a sample and the cached heads of groups, already apply only
to filters that allow them. A set without blocks pays one test of its catalog. Three things keep the cost down on a set with one:

- A lookup by `_id` keeps its plan, and tests the one document.
- A query that fixes the key to another firm needs no condition, if an index or the cluster key shows that the field has never held an array. Without that proof, a document of `[7, 42]` would show.
- `mirror remove` records in the block that nothing is left. The block stays for good, so otherwise every count of a collection would be a scan for good.

## Which requests fail

A filter that asks for the firm anywhere outside a negation fails, even beside other firms: a total over firms 1 and 42 is as wrong as one over 42. Later `$match` stages count,
since a view puts its own stages first. A join that looks the firm up fails too, whether it uses a plan or a hash table.

Writes do not skip departed documents. An update by `_id` that matched nothing would be acknowledged and lost, where error 371 tells the application to read its map again.
The price is that an `updateMany` over all firms fails between `finish` and `remove`, as it did before.

A way back turns the departure into an incoming block. That keeps the new set's name, so the old set hides the firm until it owns it again.
A first copy is not hidden in its target: no application has that set in its map yet, and operators watch it arrive. A report over all sets counts it twice meanwhile.

## Keys

A scope maps a namespace to the path that names the firm there, and one function gives each collection's filter, to the mirror and to the blocks of both sets.
If the key lies in `_id`, the mirror tests the `_id` itself. An upsert cannot name that field twice, and a delete that named another firm's counter would be refused by that firm's own departure.

`--leave` was first meant to take a collection out of the scope. It is only a consent, so it can be given late, and a document that does name the firm is never left unblocked.
