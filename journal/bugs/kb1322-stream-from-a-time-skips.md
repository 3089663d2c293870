# KB1322: a stream that started at a time skipped changes

An independent, model-run check of 0.6.0 found it. A time before an upgrade from 0.5.2 gave only the changes after it.

The search took any configuration of version 1 for the founding one, and began at a position that it never checked. Only a force or the true founding now counts as a beginning. The search starts from a remembered position only if that has a
stamp, or has exactly the time asked for. Otherwise it ends only beside an entry that it has read. `test_a_time_before_the_upgrade_is_refused_and_a_later_one_is_found` shows it.
