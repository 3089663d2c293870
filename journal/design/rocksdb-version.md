# Debian's RocksDB or the newest

## The question

Debian 12 has RocksDB 7.8.3, from 2022. A trial of the library alone, before Underway existed, had 11.8.1 applying up to 1.5 times as
many writes a second, and reading a firm's latest ten invoices in two thirds of the time. So the guess was that the newest would win.

## Both, built

`8d832b2` builds with conda-forge's 11.8.1, and `14cdad0` reverts it. The library still links statically, given the C++ library of the
g++ 14 that built it. The source needed three changed calls and one more header. Tables stay at format 5, so our own table reader and our
memtable worked unchanged, and 7.8.3 opened and validated a store that 11.8.1 had written.

The store, apply, job and crash tests pass. So did 63 of 64 end-to-end tests of builds, migrations, disks, backups and catch-up. In the
other, a member caught up from the log where the test expected a copy; it then passed three times on each version.

## Measured

Five members of 5 cores and 1 GB of cache share one otherwise idle 32-core EPYC virtual machine and its disk. Each run loads two million
invoices into a fresh set, runs 512 sessions flat out for 25 s, and then builds and migrates under 15,000 operations a second. The
versions take turns, 7.8.3 first. Processor time is that of all five members.

| Each run | 7.8.3 | 11.8.1 | Medians, new over old |
|---|---|---|---|
| Load, s | 15.3; 12.3; 20.1 | 16.8; 22.1; 18.8 | 1.22 |
| Its processor time, s | 213; 150; 176 | 147; 170; 161 | 0.91 |
| Mixed peak, operations/s | 192,800; 177,500; 143,900 | 209,100; 149,300; 136,100 | 0.84 |
| Processor time for each operation, µs | 86; 83; 100 | 84; 103; 104 | 1.21 |
| Build until live, s | 3.17; 2.28; 1.86 | 1.78; 2.38; 1.81 | 0.79 |
| Processor time of that step, traffic included, s | 117; 107; 87 | 112; 90; 87 | 0.84 |
| Migration on every member, s | 24.8; 26.5; 30.6 | 33.1; 31.5; 28.3 | 1.19 |
| Its processor time, traffic included, s | 319; 327; 319 | 323; 334; 316 | 1.01 |
| Time that the machine's cores waited for its host, s | 15; 53; 132 | 5; 140; 159 | |
| Stripped binary, MB | 24.7 | 28.7 | |

The host grew busier as the runs went on, and that moved the figures more than the version did: the ranges of the two overlap in every
timed row. Runs that waited about as long (the first of each; the third of 7.8.3 and the second of 11.8.1) differ by 8% and 4% at the
peak, in favour of 11.8.1. These runs cannot rule out a gain of that size.

## The choice

Debian's stays. A gain that does not show through the noise does not pay for a second package manager in every build, a C++ library
from another compiler, and the loss of Debian's security updates.

[Three later fixes of RocksDB](../bugs/kb22-rocksdb-bugs.md) were checked against this version.

The likely reason that the guess was wrong is that Underway has since taken its hottest work out of RocksDB. Writes go to
[our own memtable](storage-tuning.md), most point reads end in a cache of values, and
[a job's scan parses table files itself](job-engine.md). Data far larger than memory was not compared.
