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

## Deleted files

With cold data, a killed leader once paused writes for 795 ms, and its followers began to elect only after 670. To find out why, one member with 8 million invoices and 1 GB of memory was
killed in a build under 15,000 operations a second, while a script read its threads' kernel stacks. In nine kills of ten, the last thread was in `ext4_free_blocks`, discarding blocks. The member holds deleted tables open
and shrinks them slowly, so at its end the kernel frees all that are left, among the sockets. After a migration that can be a whole collection, and the process cannot be restarted meanwhile.

| Option | Verdict |
|---|---|
| Map a page of each waiting file, so that the sentinel's memory holds it | Built. The file is freed after the sockets, and after the process has ended |
| Rename files into a trash folder | Rejected on paper: every count of a directory's size, and every removal of a generation, would have to know of it |
| Give the deleting thread its own table of descriptors | Rejected on paper: the process would still end late, and sanitizers track descriptors by number |
| The sentinel shares the descriptors, and shuts the sockets down | Rejected on paper, as above. It alone would also cover a thread that waits for the disk |

| From the kill until both of two connections had closed, ms | Median | Range |
|---|--:|--:|
| 0.6.1, two series of ten kills | 38 | 7 to 663 |
| With the mapping, twenty kills | 9 | 5 to 16 |

The machine was busy, and its file system discards freed blocks at once.

## Reads

One round of confirmation was in flight at a time, so a read across zones waited 1.6 round trips on average. A read that has queued for 2 ms now gets its own round. Within a zone
rounds end sooner than that, and stay shared.

## What is left

A thread that is waiting for the disk when its process is killed keeps every socket open until that wait ends. On a hung disk the election's timer covers that.

A rolling restart that is over in 3 s costs Node.js 505 ms, its least time between checks of a member that it has lost. The leader could put off its stop until a successor has been up for 12 s. That was not built, since
a container's usual grace is 10 s.

The member that is next in line repeats the reads behind updates. What that gains on data larger than memory has not been measured.

## As built

With zones 70 ms apart, a leader read took 74 ms at the median, against 112 before. A killed member of 4.1 GiB closed a connection after 6 ms, and 0.5.2 with 3.1 GiB after 85.
