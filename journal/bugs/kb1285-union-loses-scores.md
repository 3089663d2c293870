# KB1285: `$unionWith` lost the scores of its own search

An independent, model-run check of 0.6.0 found it. The second collection's matches ranked last.

Every pipeline dropped the scores from its results, and computed them only if its own stages read them. A union's pipeline now keeps them if the outer one has scores, at any depth.
`test_a_union_keeps_the_scores_of_its_own_search` shows it.
