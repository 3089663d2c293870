# KB1170: a burst was refused while threads were free

`test_long_requests_queue_up_to_a_limit_and_starve_no_short_one` failed once in CI, under the address sanitizer. It sends ten slow checks to a member with four check
threads and `--max-queued 3`, and then expects the next check to be refused. The member's log showed that only three checks ever ran, so a thread stayed free.

`Pool::queued` counted every task that had not begun, also one whose thread was still starting or waking. When all ten requests arrived before the first thread ran, three
filled the limit and seven were refused. Release 0.5.2 has the same fault. With the default limit of 1,000 it costs at most a pool's number of threads in places.

A thread now counts as idle from its creation until it takes a task, and `queued` leaves out as many tasks as there are idle threads. The fixed limits on queues and
the figures in `serverStatus` use that count. `ParallelFor` still counts all tasks that have not begun, since it wants to know how many helpers are on their way.

The end-to-end test is unchanged. `Pool.CountsAsQueuedOnlyTheTasksThatHaveNoThread` failed before the fix, and passed 100 times of 100 after it.
