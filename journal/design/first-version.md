# The first version

The main job first ran from start to finish at commit `6b498b1`, tagged `first-version`. Later versions are measured against it.

Five members of `underway dev` and the generator shared one 32-core AMD EPYC virtual machine, which was also compiling (load average
about 20). One million invoices of 1,000 bytes, default settings, one run each.

| `underway bench` | Result |
|---|---|
| Loading | 5.2 s |
| `--rate 12000`: time until the index is live, and ready on every member | 1.07 s, 1.07 s |
| Read p50, p99, max before the build | 0.20, 0.97, 15.7 ms |
| The same during it | 14.1, 164, 228 ms |
| Write p50, p99, max before the build | 1.07, 4.54, 15.8 ms |
| The same during it | 22.5, 112, 140 ms |
| `--job none --threads 4`: closed loop, 256 sessions | 129,000 operations/s; read p99 5.8 ms, write p99 11.1 ms |
| Answers checked, and wrong | 1,819,354, and 0 |

The build was quick and anything but unnoticed: five members each took every core.
