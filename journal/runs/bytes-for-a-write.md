# Bytes for a write

These runs are model-run. They have [overlays](../design/overlays.md) and [dense blocks](../design/dense-blocks.md) together, and each cell is one run.

## On a capped disk

One member had two cores of a busy machine, a cache of 128 MB, and a loop device that was capped at 10 MiB/s each way. It held 400,000 invoices of 1 KB with one index, which fit in the kernel's cache.
`underway bench --mix` then wrote flat out for 50 s, from 512 sessions. Bytes are the device's own count, with the log and the columns, until the member was idle again.

| | 0.6.1 | Now | 0.6.1 | Now |
|---|--:|--:|--:|--:|
| Mix | Half inserts | | 90% updates | |
| Writes a second | 5,400 | 11,300 | 5,600 | 16,700 |
| Bytes for each write | 3,490 | 1,260 | 3,090 | 500 |
| µs of processor for each | 103 | 76 | 85 | 67 |
| Write p99, ms | 213 | 130 | 213 | 71 |

With 90% updates the member now wrote 8 MB a second, so the cap was no longer its only limit. A store this small has few levels, and rewrites far less than [the model of 2 TB](../design/levels-and-tombstones.md) does.

## A large store

`patches/storage-designs/large_store.py.txt` loaded, with a longer allowance than it has now, 45 million invoices of 1,670 bytes in 254 s, on a quiet machine of 32 cores with 84 GB free. They took 34.6 GB of tables, which is 0.46 of their BSON, and 5.9 GB of columns.
The load left 51 GB of compactions due. The member then started on six cores with 2 GB of memory. The generator's opening scan and a first run of about 140 s did not end in the 460 s that were left, and the cause was not traced.
**So nothing has checked the model against a large store, and the target of 100,000 cold writes a second for 30 minutes was not measured.**
