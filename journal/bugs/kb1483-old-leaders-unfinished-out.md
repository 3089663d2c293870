# KB1483 (rank 3, new) A `$out` that a 0.6.0 leader leaves in a rolling upgrade is never dropped

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`upgrade_keeps_unfinished_out.py`. Breaks RP7 and docs/reports.md. The journal's KB1196 entry admits it, but the manual and the changelog do not name this exception. Cause: 0.6.0's names end in a random number, and `Sweep` needs the id.
