# KB487: a repeated `index create` succeeded while a member was copying

**Found by** an independent, model-run reading of the code, and then reproduced on real processes.

**How it showed.** A wiped member was copying a store. `index create` for an existing index exited 0 at once, though it promises to wait for every
reachable member.

**Cause.** It waited only if some member listed the job as unfinished. That member did not list it at all.

**Fix.** It also joins a finished job if a member that answers, and does not serve, has not heard of it. So do `migrate` and `index replace
--if-different`. That needs the job's record, which lasts for 100 later jobs.

**Test.** `test_a_repeated_index_create_waits_for_a_member_that_copies` failed without the fix.

**Cost.** These commands wait for the copy, as their first run would.
