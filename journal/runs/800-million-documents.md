# One member with 800 million documents

The aim was a billion documents on one member, and a build under traffic and kills, to find what grows faster than the data.
A trial with 100 million needed about 3 GB, and 30 GB could be spared, so the run had 800 million.

## The method

[`tools/scale/billion.py`](../../tools/scale/README.md#many-tiny-documents) ran on `95142337`. Each document is `{_id, k}`, 21 bytes, and the index is on `k`, which has a million scattered values.
Four clients offered 5,000 writes and 5,000 reads by `_id` a second, in batches of 50, and checked every answer. They also read by `k` once the index was live.
The member was killed at 30, 75 and 90 percent of the build. At the end, three sums over all documents had to match the clients', and `validate` had to pass.

The member had `--cache-mb 2048`, and shared 8 cores of an AMD EPYC with the clients. The kernel's cache held the whole store, so this tests the count of documents and not a cold disk.
**The machine was very busy with other work.** Its 32 cores had a load average of about 160 during the large build, and about 100 during the small runs.

## The results

| | 80 million, two runs | 800 million, one run | Ratio |
|---|---|---|---|
| Load, s | 85; 101 | 1,054 | 10.4 to 12.4 |
| Its processor time, s | 421; 434 | 4,512 | 10.4 to 10.7 |
| Its bytes written, GiB | 9.6; 8.0 | 96 | 9.9 to 11.9 |
| Build, with three kills, s | 9.3; 14.0 | 178 | **13 to 19** |
| Its scan, s | 3.1; 6.0 | 67 | 11 to **22** |
| Its merge, s | 2.6; 4.3 | 106 | **25 to 41** |
| Its processor time, from a sample each second, s | 27; 35 | 380 | 11 to **14** |
| Restart until it serves, s | 0.5 | 0.5 to 0.6 | |
| Restart until `percent` rises again, s | 1 to 2 | 2 to 3 | |
| Longest wait of a batch of writes in the build, kills included, s | 0.8; 0.8 | 2.3 | |
| Oldest checkpoint as the job advanced, s | 2.5; 2.5 | 3.6 | |
| Peak memory, MiB | 1,462; 1,392 | 1,889 | 1.3 to 1.4 |
| Peak open files | 228; 261 | 1,138 | 4.4 to 5.0 |
| Store at the end, GiB | 1.7; 1.8 | 16.5 | 9.1 to 10.0 |
| Sums over all documents, s | 7.7; 8.7 | 90 | 10.3 to 11.7 |
| `validate`, which uses one core, s | 39; 38 | 508 | **13** |
| Documents written by the clients | 231,611; 251,781 | 1,029,848 | |
| Answers checked | 4,730; 5,132 | 20,695 | |

No answer was wrong, the sums matched and the index validated in all three runs. The member logged no warning.
In the large run, the p99 of a batch of writes went from 42 ms before the build to 65 ms during it. A third small run was ended during its load, for lack of time.

**The merge took far longer than ten times.** For 56 s of its 106 it moved only from 83.3 to 85.5 percent. The member then used 0.8 of a core, against 2.7 in the rest of the merge.
A job works at idle priority, so other programs may have starved it. Or a part of the merge may run on one thread. The samples cannot tell which.

## The question for a second machine

Does the merge slow down like that on a quiet machine? Ours was not going to be quiet. The machine that held MongoDB for [the user's day](users-day.md) is idle after the mirror, and has room for 600 million.

These runs were on `b0e12d31`, with 6 cores and 24 GiB that nothing else used. Each build had three kills.

| | 60 million, before and after | 600 million |
|---|---|---|
| Load, s | 83; 118 | 1,156 |
| Build, s | 24.7; 15.7 | 82 |
| Its scan, s | 10.2; 7.4 | 50 |
| Its merge, s | 4.6; 4.6 | 29 |
| Its restarts, s | 9.8; 3.4 | 3.4 |
| Peak memory, MiB | 1,691; 1,650 | 1,988 |

The merge did not slow down: the member used 3.4 to 4.9 cores throughout it. So starvation is the likelier cause, though a fault that begins above 600 million is not ruled out. We changed nothing in the product.
The p99 of a batch of writes went from 36 ms to 47 ms in the large build, and all 11,969 answers were right. Its sums matched, and its index validated in 448 s.
The large build took 3.3 to 5.2 times as long as a small one, and the load 9.8 to **13.9** times. The second small run had right answers and sums, and was ended during `validate`.

## Our mistakes

- The driver restarted a member as soon as the killed one let go of its directory, and once found the port still taken. It now waits for the process to exit.
- In the trial, the clients hinted at the index before it was live, and expected a refusal. The member answers such a read by a scan, so the clients stood still through the build.
- One start reused the path and port of a store that we had deleted. Its crash mark was still there, so the member rightly refused to serve.
- In the first run of 60 million, each restart took 3 s to replay the log. A client used up its ten tries, which had no pause between them, so that run has no checks. Clients now try for a minute.
