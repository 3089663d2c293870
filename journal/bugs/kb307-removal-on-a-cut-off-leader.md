# KB307: `member remove` did not follow a failover, and called healthy members down

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The leader was cut off as the command arrived. It refused the removal for good, and advised removing all the others.

**Cause.** It gave up on silent members after 0.8 s, but steps down only after 1.5 s.

**Fix.** While its roll call has not committed, the leader holds that refusal back for 3 s. A leader that is cut off has stepped down by then,
and the command goes on to its successor.

**Test.** `test_a_removal_follows_the_failover_of_a_leader_that_is_cut_off`.

**Cost.** A true refusal can take 3 s.
