# KB1293: `$merge` wrote replacements

An independent, model-run check of 0.6.0 found it. Streams that filter on updated fields missed its changes, and a stored field such as `$schema` failed it.

Every match was sent as a client's replacement. In all modes but `replace` it is now a pipeline update, which is described. `test_a_merge_changes_a_document_by_an_update` shows it.
