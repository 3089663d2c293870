# KB49: `$currentDate` timestamps repeated and went back after a change of leader

**Found by** an independent, model-run check of the clients.

**How it showed.** Across step-downs, 153 of 1,153 timestamps were given twice.

**Cause.** Each process counted for itself, from 1 in each second of its own clock.

**Fix.** Before the first entry that may hold a timestamp of a new second, the leader logs a record of that second. A new leader reads it, and
gives only later seconds. The entries' own wall times would not do: they are not kept over a restart, and a timestamp can be ahead of them.

**Test.** `test_timestamps_grow_from_one_leader_to_the_next`.

**Cost.** One small entry in each second in which timestamps are given, and one atomic load for each entry. The record is new, so it waits
for set version 6. After a change of leader, timestamps can be a second ahead of the clock.
