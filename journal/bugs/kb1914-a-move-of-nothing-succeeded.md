# KB1914: a move of nothing succeeded

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `--where '{"firm": "42"}'` moved none of 1,000 invoices, and `finish` said that the copies agreed. A misspelt `--db` did the same.

**Fix.** A firm that matches nothing is an obstacle for `check`, `run` and `finish`. `finish` also refuses a mirror of no collection; `run` does not, since it may be started before the data exists.
Data that returns to a set which it has left is exempt, or a firm whose documents were all deleted could never be opened there again.

**Test.** `test_a_move_of_nothing_fails` in `test_departed_firms.py`.
