# KB1491 (rank 2, 0.6.0 too, as KB1232): a cheap cursor still hangs behind long reads, at a scan's 4,096th document

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`cheap_cursor_waits.py` (2 of 2; `--control` passes). Breaks R21 and compatibility.md, "Cheap cursors go on meanwhile".
`find({}, {n: 1}).batch_size(10)` over 4,200 tiny documents stops after 4,090, with no answer in 15 s. So does `find({n: {$gte: 0}})`. A bare `find()` of 60,000 passes.
Cause: `CollectionScan::Split` (and `ReadAhead`) call `RequirePool()`, which now passes the gate. `until_split_` counts over the cursor's life, not the batch.
Idea: while `op.is_before_gate()` and the pool is full, put off the split.
