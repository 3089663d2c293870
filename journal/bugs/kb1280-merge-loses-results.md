# KB1280: a `$merge` lost results that matched one document by different values

An independent, model-run check of 0.6.0 found it. An acknowledged merge on an array of account numbers added 500 of 1,500.

A batch kept one copy of the document for each value of `on`, and the last one written undid the others. It also missed changes to the `on` field, and wrote in an order that could give a false duplicate key.

Stored documents are now known by `_id`, and each change is written in the order of its result. A batch is written out as soon as a result changes an `on` field, so the index decides what later ones match.
`test_results_that_match_one_document_by_different_values_all_count` and the two tests after it show this.
