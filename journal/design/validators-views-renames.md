# Validators, views and renames

**Problem.** A dump of an ordinary invoicing schema failed to restore at its first validator and its first view, and migration tools rename collections.
One design of each was built. The others below were only weighed.

**`$jsonSchema`.** A schema compiles to a list of rules, each with a test and an explanation, and enters a filter as an opaque `$expr`. So no planner code knows of it.
Translating it into filter nodes, as MongoDB does, would let indexes serve it, but needs a dozen new kinds of node in every planner's switch.

**Explanations.** The parser merges and reorders conditions. Rather than have every query's nodes carry their source, a refusal walks the validator as written, and parses each condition again. Only a refused write pays.

**Validators** run on the leader alone, where a statement makes its document, so apply and the log are unchanged. A transaction conflicts if the validator changes under it. Judging its documents again at the commit
would need each one's leave to bypass.

**Views** have a map of their own in the catalog, so nothing that walks collections meets one. Their stages are put in front where a pipeline opens its collection, which covers joins too. The limit on stages counts
expanded views, since twenty views that each name the last one twice would otherwise open a million pipelines. A join to a view plans one query for each input until it has examined as many documents as the collection has, and then hashes the view's results.

**A rename** changes a name in the catalog and in its jobs' records. The store followed a change of the catalog in order of names, so a rename to an earlier name would have freed the data. A transaction
conflicts if a collection that it wrote is renamed, even when its snapshot could move, since the new name may be in a database where its user has no rights.

**Against MongoDB 7.0.34.** Of 1,200 random validators, half of them schemas, with ten documents each, all 12,000 verdicts agreed. The details of 1,392 of the 7,674 refusals differed.
Those that were read were of schemas that no document can match, of a `$regex` beside another operator, and of empty or mixed arrays. Of 67 chosen cases, 62 had the same details, and are kept as a test.

Rough times in ms, from three alternating runs through PyMongo, on one member with 100,000 documents. The machine was heavily loaded.

| | MongoDB | Underway |
|---|---|---|
| Inserting them under a schema | 1,333, 1,216, 1,344 | 731, 1,246, 1,651 |
| A count through a filtering view | 73, 83, 93 | 17, 13, 17 |
| Joining 30 documents to a grouping view | 2,172, 2,275, 2,208 | 39, 41, 38 |
