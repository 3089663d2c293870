# KB151 and KB152: an idle cursor's filter and plan were not counted

**Found by** an independent, model-run check of the fixes to transactions, writes and memory.

**How it showed.** 1,190 idle cursors with an indexed `$in` of 5,000 values took 3 GiB (KB151). With the account of KB81, slightly larger
ones took the member's whole budget, and other reads were refused (KB152).

**Cause.** The cursors' limit counted what a stream reports when it is parked, which leaves out its parsed filter and its plan.

**Fix.** A parked cursor counts as the larger of that and all that is charged to its requests' accounts.

**Test.** `test_the_filter_and_plan_of_an_idle_cursor_count`.

**Cost.** Such cursors reach their limit sooner.
