# KB1495 (rank 3, NEW, on upgrade from 0.6.0): KB1281's rebuild leaves a ready unique index with duplicates

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`upgrade_leaves_duplicates.py`. 0.6.0 left a document out of a unique partial index, so its duplicate was accepted. The "filter 2" rebuild takes it in on every member.
`validate` says "holds key twice", and `status` says healthy. Against the brief's "a unique-index build with duplicates aborts everywhere". Counts were right, and new duplicates are refused.

No fix is known that loses nothing. The rebuild is no job of the set, so it cannot abort: to drop the index would let more duplicates in, and to delete a document would lose data. Leaving the
document out again is KB1281. `test_a_unique_index_that_is_rebuilt_at_the_upgrade_has_no_duplicate` shows it.
