# Quick failover

## The problem

A leader's crash or a planned handover cost about 0.4 s, and the members' logs showed that 0.32 s of it was a timer: the shortened election timeout, or the notice to drivers.

## What each change gained by itself

From prototypes on 0.5.2, five members on two cores, the longest wait through PyMongo in ms.

| Change | Before | After | Verdict |
|---|--:|--:|---|
| Dial a leader whose connection has closed, and stand at once if it refuses | 397 | 27 | Built |
| No notice of 300 ms | 367 | 38 | Built, but the long notice stays while an older driver writes |
| Prefer a successor that has been up for 12 s, which drivers know | 134 | 27 | Built |
| Fit the timeout to recent silences | 848 | 303 | Rejected: a pause of 500 ms changed the leader 3 times of 3 |
| A second process ends a frozen member's connections | 28,000 | 1,057 | Not built. Node.js then fails writes unless it is sent a label of its own internals |

## Who stands

The prototype let followers stand in a fixed order. Under load their logs differ, so the first often cannot win, and each lost turn costs ticks. If all stand at once, the two longest
logs can both carry a pre-vote and split the vote. Now all ask for pre-votes at once, which shows every log to everyone, and only the first in the leader's line that can win stands.

The dead leader's last appends can arrive after its control connection has closed. They are dropped, or they would count as a sign of life and lengthen a log that has already been shown.

## A large cache

The kernel frees a process's memory before it closes its sockets, which took 265 ms for 4 GiB. A sentinel that shares the descriptors could shut them, but would also hold the port and the
directory's lock for a moment. The sentinel shares the memory instead, so the member's end frees nothing. The price is that `ps` shows the member's command line twice.

## Reads

One round of confirmation was in flight at a time, so a read across zones waited 1.6 round trips on average. A read that has queued for 2 ms now gets its own round. Within a zone
rounds end sooner than that, and stay shared.

## What is left

At 240,000 operations a second, five kills of six paused the load generator's writes for 64 to 87 ms, and one for 564 ms. In that one the killed process itself took 0.6 s to end. The cause is not known.
A guess is that the kernel freed a job's large deleted files before it reached the sockets.

A rolling restart that is over in 3 s costs Node.js 505 ms, its least time between checks of a member that it has lost. The leader could put off its stop until a successor has been up for 12 s. That was not built, since
a container's usual grace is 10 s.

The member that is next in line repeats the reads behind updates. What that gains on data larger than memory has not been measured.

## As built

With zones 70 ms apart, a leader read took 74 ms at the median, against 112 before. A killed member of 4.1 GiB closed a connection after 6 ms, and 0.5.2 with 3.1 GiB after 85.
