# KB1282: `$graphLookup` from a view without `_id` found one document

An independent, model-run check of 0.6.0 found it. The debts of 30 firms added up to those of one.

The search tells documents apart by `_id`, and all missing ones were equal. It now fails with error 40271, as MongoDB does. Comparing whole documents was rejected, since two equal debts would still count as one.
`test_a_graph_of_documents_without_ids_is_refused` shows it.
