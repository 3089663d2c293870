# KB1655: an ascending sort by a field that holds the text score sorted descending

**Found by** a model-run tester of queries.

**How it showed.** After `$addFields: {score: {$meta: "textScore"}}`, `$sort: {score: 1}` gave the best matches first, so a `$limit` chose the wrong documents. Release 0.6.0 does the same.

**Cause.** A rewrite hands that sort to the text plan, which took any leading score for a descending one.

**Fix.** The plan's short cut applies only to a descending score. An ascending one is an ordinary sort key.

**Test.** `test_a_sort_by_a_field_that_holds_the_score_keeps_its_direction`, 12 of whose 20 cases failed before.
