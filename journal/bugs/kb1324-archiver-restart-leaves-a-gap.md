# KB1324: a restart of the archiver left a gap for good

An independent, model-run check of 0.6.0 found it. It resumed from its newest base, which can be saved before the log that leads to it.

`Contents::Heads` now lists every end of the log that falls short of the next base. The archiver fills each, oldest first, until it joins or the set calls it lost.
`test_an_archiver_fetches_the_log_that_it_lacks_before_its_newest_base` shows it.
