# The leader's check of a unique key

## The problem

At 60,000 writes and 300,000 reads a second, [writes fell half a second behind](../runs/release-0.6.0-at-peak.md) once a unique index was live. Three writes in four
claim a new key there, and the leader's network threads must find that each is free.

Tables already had [filters of their keys](cold-reads.md#a-filter-for-unique-keys). But the check asked them through a RocksDB iterator, which it built, moved and destroyed for each key.

## The profile

`perf record -e cpu-clock -F 499 -g` sampled the leader for 3 s, from 7 s after a unique build began. Each column is one profile, from the first pair of runs below. About 1,500 samples are one core.

| Samples | Before | After |
|---|--:|--:|
| The three network threads | 3,519 | 3,449 |
| The check (`Draft::Holder`) | **672** | **371** |
| Of that, seeking in memtables | 119 | 140 |
| Of that, probing filters | 42 | 56 |
| The rest, which was mostly the iterator | 511 | 175 |

So the check took 0.45 of a core, or 10 µs a key, and only a quarter of that was needed for the answer. With flushes and compactions, the leader then used all of its 4 cores.

## The change

`FamilyLookup` keeps a pinned list of a family's memtables and tables, from which documents are read. The indexes' family now has one too. The check asks each table whose bounds
admit the key for its filter, and seeks in each memtable. Only if one may hold the key, or the snapshot has a layer, does it open the iterator as before.

The list can only say that a key is free. It rests on the invariant that reads by `_id` already need: it holds every version that a published snapshot sees.

The list holds filters weakly, so they still leave memory when RocksDB closes their table. Such a table admits every key. After a start, no table's filter is known until the next
flush or compaction that follows a check. Until then the check costs what it did before.

`UniqueKeysTest` caught both planted bugs: ignoring layers, and a list that is never brought up to date.

## Measured

```sh
build/python/bin/python tools/peak.py unique unique --rate 360000 --cores 4 --documents 4000000 --scratch /dev/shm --log-mb 1024 --seconds 6
```

The change and its parent took turns on an otherwise idle 32-core EPYC, with three fresh sets each. Semicolons separate sets. No answer was wrong, and every audit passed.

| | Before | After |
|---|---|---|
| Write p99 in the 10 s after a build, ms | 533, 234; 541, 193; 41, 248 | 59, 30; 79, 26; 50, 13 |
| The median write then, ms | 328, 34; 348, 14; 8.7, 12 | 7.7, 6.6; 11, 6.5; 8.1, 5.4 |
| Read p99 then, ms | 17, 12; 16, 8.4; 3.4, 9.3 | 8.8, 7.7; 9.2, 4.3; 5.8, 3.9 |
| The leader's network threads then, cores | 2.41, 2.33; 2.36, 2.59; 2.44, 2.38 | 2.05, 2.24; 2.15, 2.22; 2.02, 1.98 |
| Periods that ended with requests unsent | Two | None |
| Live after, s | 3.8, 3.6; 3.2, 1.9; 2.1, 4.0 | 3.6, 1.7; 3.5, 2.9; 4.3, 2.2 |
| Read p99 during the build, ms | 10, 20; 13, 22; 13, 23 | 8.4, 8.2; 13, **49**; 12, 17 |

Write p99 before a build was 6 to 9 ms, and once 20. So writes keep up now, but their p99 is still several times normal. The build itself is no quicker.

## Rejected on paper

- **One iterator for a round's writes.** RocksDB asks the filters of level 0 when it makes the iterator, so a shared one would have to read every such table.
- **A filter for each memtable.** It could save at most 0.1 of the leader's core, and every member's apply would pay for it.
