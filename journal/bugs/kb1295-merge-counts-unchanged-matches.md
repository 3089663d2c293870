# KB1295: a `$merge` that changed one small document was refused as too large

An independent, model-run check of 0.6.0 found it. A batch held every match, changed or not, and failed past 16 MiB.

It now holds only changes, and is written out at 4 MiB, so only the transaction's own limit refuses a merge. `test_unchanged_matches_do_not_count_against_a_merge` shows it.
