# KB1328: a member that started alone with a fast clock deleted its history

An independent, model-run check of 0.6.0 found it. None of the files was a minute old.

Before a member has heard a majority, the time that it takes for reached is its own clock's. Nothing is now dropped for its age until that time is known, and no file is dated before the last entry's stamp. A jump of a majority's
clocks still drops history. `test_a_member_that_starts_alone_with_a_fast_clock_keeps_its_history` shows the fix.
