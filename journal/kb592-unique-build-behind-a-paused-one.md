# KB592: a paused unique build and a dead member hold up later unique builds

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** A unique build was paused in its verdict while one of three members was still merging, and another died. A unique index on a new collection then waited until the
first job was resumed, and nothing said why.

**Cause.** A unique build waits for a majority with every earlier unique index, so that some member that can take inserts survives any fault. The pause keeps that majority from forming.

**Fix.** The wait remains. On the leader, the waiting job's `note` now names the paused job. Two ways to end the wait were weighed, and neither was built, because each breaks another promise.
To go on without that majority could leave no member with every unique index, which holds inserts. To finish the paused job would let any application's `createIndexes` undo an operator's pause.

**Test.** `test_a_unique_build_names_the_paused_one_that_it_waits_for`. The known test `test_a_paused_unique_build_holds_up_no_other` shows the wait.

**Cost.** None.
