# KB1358: a mirror's pass needed no right

**Found by** an independent, model-run check of release 0.6.0.

A user with `readAnyDatabase` made the pass from the mirror's record, and wrote to the source after `finish`.

**Fix.** Any request with a pass now needs `admin` on `admin`, like the lift of a block. The check is where every command is admitted.

**Test.** `test_only_an_administrator_of_the_set_may_use_a_pass` in `mirrors/test_write_blocks.py`.
