# KB203: the limits on memory added up to more than the manual states

**Found by.** An independent, model-run check of the fix of KB81.

**How it showed.** Idle sorts, open transactions and half-sent messages, each up to its limit, and then one `updateMany` of 190 MB took a
member to 3,396 MiB. The manual allows 2.5 GiB and the cache.

**Cause.** Only requests' accounts drew on the member's budget, and only in whole MiB, so small cursors drew nothing. Messages, transactions
and selections each had a limit of their own. A write's account could overdraw the budget, by 512 MiB for each thread.

**Fix** (`src/base/memory_hold.h`). All of those now come out of the one budget. Each kind keeps 48 MiB when it is spent, so that none is
starved. A write that finds no room waits, as it does for the log. A large statement counts what it will take until it is applied, and keeps
its claim while it waits, so that others give way. The same run now peaks at 1,825 MiB, and the statement is refused with nothing changed.
Alone it runs as before, at 1,447 MiB. Steering by the process's real size was rejected: the cache and the allocator's free pages would
have caused refusals that nobody could predict.

**Test.** `tests/unit/write/memory_test.cc`.

**Cost.** Beside more than about 250 MiB of idle cursors, the very largest statements wait 10 s and fail with 146. An atomic addition
whenever a cursor, a transaction or a large buffer changes size. A follower's apply is never refused, and is not in this budget.
