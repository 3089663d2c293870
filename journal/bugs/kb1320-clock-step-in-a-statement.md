# KB1320: a step of the leader's clock gave wrong dates, and fresh documents expired

An independent, model-run check of 0.6.0 found it. An `updateMany` with `$currentDate` gave tens of thousands of documents a date two hours old.

Each date was the machine's clock plus a correction that was computed once for each request. `SetMillis` now asks the majority's clock for each date, and the correction is gone. A correction against the steady clock was rejected: that clock
can jump too, and rounding would move dates by a millisecond. `test_a_step_of_the_leaders_clock_during_a_statement_changes_no_date` shows it.
