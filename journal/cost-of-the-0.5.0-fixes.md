# What the fixes of 0.5.0 cost

`d63bdf6` (0.4.1) and `26d76ac` (0.5.0) ran in turn, three times each, on one otherwise idle virtual machine with 32 cores of an AMD EPYC.
Each run started `underway dev --members 3`, and used `underway bench --documents 1000000` with `--load-only`, then `--job none` for 12 s,
then `--job index --rate 15000`. Last, eight processes of PyMongo each committed transactions of two updates, on documents of their own, for 12 s.

| | 0.4.1 | 0.5.0 |
|---|---|---|
| Operations a second, closed loop | 71,856; 77,721; 75,963 | 72,958; 78,181; 76,614 |
| Read p99, ms | 5.2; 4.5; 4.6 | 5.0; 4.4; 4.4 |
| Write p99, ms | 10.5; 7.7; 8.0 | 9.9; 7.4; 7.4 |
| Load, s | 6.04; 3.66; 3.95 | 4.14; 3.76; 4.09 |
| Build until every member has it, s | 0.183; 0.156; 0.170 | 0.202; 0.180; 0.150 |
| Commits a second | 3,383; 3,571; 3,675 | 2,342; 2,407; 2,438 |

Transactions are a third slower. Each now logs its beginning and waits for that (KB26), which is the likely cause; no fix was timed by itself.
The medians of throughput, load and build lie within the old release's range. This load is far below a set's peak. Not timed: `--auth`,
follower reads from Node.js, large sorts and groups, migrations, copies and backups.
