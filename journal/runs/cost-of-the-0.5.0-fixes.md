# What the fixes of 0.5.0 cost

`d63bdf6` (0.4.1) and `7af3bc6` (0.5.0) ran in turn, three times each, on one otherwise idle virtual machine with 32 cores of an AMD EPYC.
Each run started `underway dev --members 3`, and used `underway bench --documents 1000000` with `--load-only`, then `--job none` for 12 s,
then `--job index --rate 15000`. It then migrated that collection to format 2, with no traffic. Last, eight processes of PyMongo each committed
transactions of two updates, on documents of their own, for 12 s.

| | 0.4.1 | 0.5.0 |
|---|---|---|
| Operations a second, closed loop | 81,420; 84,743; 88,251 | 86,309; 83,076; 90,132 |
| Read p99, ms | 4.2; 3.9; 3.9 | 3.8; 3.9; 3.7 |
| Write p99, ms | 5.4; 5.4; 5.3 | 5.5; 5.8; 5.3 |
| Load, s | 4.88; 3.65; 4.64 | 3.54; 3.82; 3.84 |
| Build until every member has it, s | 0.15; 0.14; 0.14 | 0.13; 0.13; 0.15 |
| Migration, s | 4.40; 4.16; 4.63 | 4.48; 4.97; 4.78 |
| Commits a second | 3,812; 3,971; 3,751 | 2,603; 2,540; 2,713 |

Transactions are a third slower. Each now logs its beginning and waits for that (KB26), which is the likely cause; no fix was timed by itself.
The median migration takes 9% longer, just outside the old range, perhaps through the smaller rounds of KB19. The median write p99 is 2% higher.
This load is far below a set's peak. Not timed: `--auth`, follower reads from Node.js, large sorts and groups, copies and backups.

Half of the fixes, at `26d76ac`, had the same cost for transactions: 2,342 to 2,438 commits a second, against 3,383 to 3,675.

## At peak

`d63bdf6` and `d9ed2ba` ran in the same way with `tools/peak.py peak --documents 2000000 --cores 4 --seconds 12`: five members, closed loop.

| | 0.4.1 | 0.5.0 |
|---|---|---|
| Operations a second | 349,793; 355,912; 363,415 | 331,947; 338,415; 325,133 |
| Processor time of all members for each operation, µs | 48.6; 47.2; 46.3 | 49.5; 49.0; 49.1 |
| Read p99, ms | 6.5; 5.4; 5.0 | 6.0; 5.7; 5.7 |
| Write p99, ms | 24.6; 24.1; 23.6 | 26.1; 25.1; 32.0 |

At the median the peak is 7% lower, an operation takes 4% more processor time, and write p99 is 8% higher. That is the cost of every fix on the path
of a request together. The accounts of memory are one of them, and were not timed by themselves.

With the later fixes, at `60617d6`, the median peak was 9% lower, and write p99 18% higher. The host was busy during the first run of 0.5.0.

| | 0.4.1 | 0.5.0 |
|---|---|---|
| Operations a second | 346,896; 320,336; 360,288 | 287,684; 317,275; 333,302 |
| Processor time of all members for each operation, µs | 49.7; 49.7; 47.0 | 53.7; 51.9; 49.0 |
| Read p99, ms | 6.8; 6.3; 5.4 | 6.1; 6.7; 6.1 |
| Write p99, ms | 25.3; 28.9; 26.1 | 31.0; 29.2; 30.7 |
