# KB242: a running `jobs watch` never failed when the set lost its leader

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With the members cut off from one another and all in the operator's reach, the command still ran after 45 s.

**Cause.** Its patience was renewed whenever a majority answered `hello`.

**Fix.** It is renewed only while one of them leads. `index create`, `migrate` and rollouts share that loop.

**Test.** `test_a_watch_fails_once_the_set_has_no_leader`.

**Cost.** Those commands fail after 30 s without a leader. The job goes on, and running the command again joins it.
