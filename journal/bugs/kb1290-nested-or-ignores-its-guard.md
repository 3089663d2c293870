# KB1290: indexes made a nested `$or` fail on a guarded division

An independent, model-run check of 0.6.0 found it. The same filter answered without indexes.

To give each document to one branch of a union, the plan tested the innermost `$or` first, without the conditions beside it. It now goes from the outermost inward. `test_indexes_keep_the_guard_beside_a_nested_or` shows it.
