# KB1457: a killed `run`'s late `create` left a dropped view in a MongoDB target

A model-run check of the first fixes for 0.6.1 found it. `finish` passed.

**Cause.** The next `run` had freed the name, since neither set had it.

**Fix.** A name that is recorded, and that a MongoDB target lacks when `run` starts, stays the mirror's.

**Test.** `test_a_view_that_a_killed_run_creates_late_is_still_its_own` in `tests/e2e/mirrors/test_others_data.py`.
