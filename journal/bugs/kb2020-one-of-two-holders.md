# KB2020: a lookup by a unique key found one of two documents

An independent, model-run check found it before any release. Lookups through a unique index's filters stop at the first holder, but a collated, partial index from 0.6.0
can hold duplicates (KB1495). So a `find` gave one of two documents, and an `updateMany` changed one.

`HoldsNoDuplicates` now leaves such an index to the ordinary scan, for reads and writes alike. `test_duplicates_that_an_earlier_release_let_in_are_all_found` shows it.
