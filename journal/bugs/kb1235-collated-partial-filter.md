# KB1235: French text under a collated partial index stopped all writes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** One insert of 1.2 MB under 400 inequalities stopped the set for 15 s.

**Cause.** Each comparison made both whole keys, and the leader took the filter's strings for free.

**Fix.** Long strings are first compared by the start of their keys. Each condition also counts the strings that it reads toward the document's 64
MiB, since ignorable characters defeat that shortcut.

**Test.** `test_a_collated_partial_filter_counts_the_strings_that_it_compares`.

**Cost.** Under 400 conditions, the filter's fields may hold 160 KiB of text.
