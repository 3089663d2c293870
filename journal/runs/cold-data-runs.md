# Cold data and migrations, beside 0.5.2

Unless a section says otherwise, these ran on a quiet virtual machine of 32 cores (AMD EPYC) with one virtual disk, through `tools/cold.py`. Release 0.5.2 loaded the data.

## The slower writes that were not

On a busy machine, [cold writes had been slower](../design/cold-reads.md#our-own-lookup-and-batches) after the new lookup than before it. Here three binaries took turns,
for 12 s each, with 12 million invoices, `--cache-mb 600`, 6 cores and 512 sessions.

| | 0.5.2 | `f25e027` | `b56417d` |
|---|---|---|---|
| Writes a second | 37,200; 35,200; 40,500 | 57,100; 56,700; 55,600 | 84,000; 86,700; 85,200 |
| µs each | 130; 130; 118 | 92; 92; 95 | 62; 60; 61 |
| p99, ms | 25; 27; 23 | 20; 21; 20 | 12; 11; 11 |
| A sync of the log, mean ms | 0.33; 0.31; 0.30 | 0.44; 0.46; 0.47 | 0.60; 0.58; 0.62 |

So the loss came with that busy machine. It was not repeated on a disk that others share, where the longer syncs may still cost more.

Each suspect was also switched alone, for a second at a time in random order, within one run. Cells are thousands of writes a second, with the standard error of nine and six samples.

| | 512 sessions | 2,048 sessions |
|---|--:|--:|
| As it is, with 160 fetches under way in batches of 16 | 77.1 ± 1.6 | 96.0 ± 5.2 |
| 96 under way | 79.1 ± 2.0 | |
| 48 under way | 74.7 ± 2.4 | |
| 320 under way | | 99.3 ± 5.3 |
| Batches of 4 | 74.4 ± 1.7 | |
| A network thread never rests | 76.0 ± 1.3 | 95.2 ± 6.0 |
| The log never compresses | 78.9 ± 1.4 | 99.2 ± 4.1 |

None stands out from the noise, so nothing was changed, and the switches were not committed. The member is short of cores: network threads used 2.3, the disk pool 1.7, and apply 0.4.

## Piles on a running member

One member and its generator shared 2 cores of a busy Xeon, with their files in memory. It held 3.2 million invoices of 8,000 bytes, or 20 GB of tables. RocksDB's `ldb manifest_dump` listed its levels every five seconds.

```sh
underway bench --uri URI --documents 3200000 --document-bytes 8000 --reuse --balance --job none \
    --write-share 0.6 --update-share 0.7 --pick-from 1 --sessions 32 --threads 1 --rate 4000 --seconds 200
```

With `--cache-mb 128`, it merged eleven or twelve flushes of 24 MB into a pile six times. Twice it carried two piles and their flushes down to a free level. It was killed twice, each time with two piles in level 0.
All 812,000 answers were right, no request failed, and the totals and `validate` passed. No more than two piles stood at once, since the family was then under 32 times its level 0.

The run before it, flat out with `--cache-mb 256`, made no pile. It found [KB1000](../bugs/kb1000-small-tables-kept-the-compactor-out.md) instead.

## A job's least share

`tools/peak.py migrate --rate 120000 --cores 5 --documents 3000000 --seconds 8 --scratch /dev/shm` ran once with each value of `kLeastShare` in `runtime/core_budget.cc`.

| Least share of what requests leave | Seconds for a majority; for all | Read p99, ms | Write p99, ms | Longest pause, ms |
|---|---|---|---|--:|
| A quarter, as it is | 29; 35 | 1.1 → 1.9 | 3.0 → 5.5 | 12 |
| All of it | 17; 23 | 1.3 → 2.6 | 2.8 → 5.7 | 10 |

That supports the guess that the least share sets a migration's time. It was left alone: p99 misses its goal either way, it was worse with the larger share, and builds obey the same rule.
