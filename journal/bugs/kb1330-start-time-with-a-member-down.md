# KB1330: with one member down, no stream could start at an older time

An independent, model-run check of 0.6.0 found it. The search probed entry 1, which only the absent member might have had, and failed.

That doubt now moves the search later, and is raised only if the search ends there. `test_an_absent_member_does_not_hide_a_time_that_the_log_still_has` shows it.
