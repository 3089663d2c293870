# What the fixes of 0.5.2 cost

`031423a` (0.5.1) and `d71bdc8` ran in turn, three times each, on one virtual machine with 32 cores of an AMD EPYC. Each run was
`tools/peak.py peak --documents 2000000 --cores 4 --seconds 12`. Then three members with a million invoices and no traffic built a unique index, migrated to format 2,
and ran `transaction_bench` with 64 sessions for 8 s.

| | 0.5.1 | 0.5.2 |
|---|---|---|
| Operations a second | 252,343; 329,957; 300,657 | 317,858; 324,889; 158,636 |
| Processor time of all members for each operation, µs | 55.6; 48.2; 52.7 | 50.9; 50.9; 62.2 |
| Read p99, ms | 9.9; 7.4; 7.5 | 8.0; 7.5; 16.0 |
| Write p99, ms | 32.8; 30.7; 30.5 | 30.5; 29.4; 44.5 |
| Unique build, s | 0.16; 0.13; 0.18 | 0.13; 0.16; 0.18 |
| Migration, s | 3.28; 3.29; 6.74 | 3.18; 3.68; 3.89 |
| Transactions a second | 4,660; 4,850; 4,025 | 4,661; 4,530; 4,423 |
| Time that the cores waited for the host, s | 233; 3; 78 | 9; 16; 267 |

At the median the peak is 6% higher, transactions are 3% fewer, and a migration takes 12% longer. The host was very busy in one run of each, so these
differences are within the noise. The best peak is 2% lower. No fix was timed by itself, and the few after `d71bdc8` were not timed.
