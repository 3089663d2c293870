# KB2032: `mirror status` exited with 0 for a dead mirror

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `run` had failed. `status` said so in a line of text, but a script that waited for the mirror saw only success.

**Fix.** It exits with 1 once an unfinished mirror has saved no status for 10 s, and none comes in two more. The 1.5 s after which it prints "not going" would fail a script during a failover.

**Test.** `test_a_killed_move_goes_on_and_a_kept_copy_is_removed_later` in `test_firm_commands.py`.
