# KB595: a `runAsJob` statement that went on was answered "not primary"

**Found by** an independent, model-run check of jobs.

**How it showed.** The leader stepped down during an `$inc`. The error began with "not primary", which means that nothing changed, and yet every document did. Its code, 11602, was right.

**Cause.** The code was replaced, and the text was kept.

**Fix.** The text begins with "leadership ended during the write", as for other writes.

**Test.** A new assertion in `test_no_fault_leaves_a_statement_half_done`.

**Cost.** None.
