# KB1494 (rank 3, 0.6.0 too): the command line refuses `{"$elemMatch":{"$regex":"^a"}}`

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`elem_match_regex.py` (2 of 2; `--control` passes). A driver can send it. `Wrapper::WithSecondField` makes a lone `$regex` a value. Nothing is changed.
