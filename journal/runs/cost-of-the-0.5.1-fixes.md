# What the fixes of 0.5.1 cost

`8408067` (0.5.0) and `55a12c6` ran in turn, three times each, on one virtual machine with 32 cores of an AMD EPYC. Each run was
`tools/peak.py peak --documents 2000000 --cores 4 --seconds 12`. Then three members with a million invoices and no traffic built an index, and migrated to format 2.

| | 0.5.0 | 0.5.1 |
|---|---|---|
| Operations a second | 326,029; 319,364; 323,265 | 319,622; 264,192; 315,573 |
| Processor time of all members for each operation, µs | 49.5; 52.6; 50.0 | 50.2; 54.5; 51.6 |
| Read p99, ms | 5.8; 6.9; 7.9 | 6.0; 7.0; 7.2 |
| Write p99, ms | 26.6; 27.4; 30.2 | 28.2; 34.3; 27.1 |
| Build, s | 0.12; 0.13; 0.19 | 0.13; 0.15; 0.19 |
| Migration, s | 3.46; 3.46; 3.76 | 3.07; 3.81; 4.29 |
| Time that the cores waited for the host, s | 2; 19; 8 | 4; 62; 25 |

At the median the peak is 2% lower, write p99 is 3% higher, and a migration takes 10% longer. The host was busier during the runs of 0.5.1, above all the second.
No fix was timed by itself. The costs to [aborts](../bugs/kb522-waiting-for-strangers.md) and to identical `runAsJob` statements (KB441) were measured apart, on a busy machine.
