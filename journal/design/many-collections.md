# One collection for each firm

On 0.3.1, creating 9,000 collections took 731 s where 900 took 13. The goal is at most 12 times the cost for ten times as many.

The floor is a few commits for each collection: one to create it, and about five for an index on three members. None of that depends on
their number. All figures here are single runs on a shared machine, whose load moved a time by 2x within minutes. Runs of one size after the
other therefore misled: an index on each of 900 and then 9,000 gave 13.5x while the load rose, and 10.5x with the two sets taking turns.

## Work that grew with the catalog

Every catalog change copied the catalog twice and encoded all of it, every step copied each collection's totals into the new snapshot, and
the job driver walked all collections at each wake.

| Option | Verdict |
|---|---|
| Encode the catalog only before a flush | Not built. It keeps the stored form, but a job flushes several times, so each would still pay for all collections |
| Persistent maps, with the catalog stored in parts (`ac1b7d8`) | Chosen |

The map is a treap with hashed priorities. One set of keys has one shape, so two versions are compared by skipping the subtrees that they
share. That comparison tells the store which parts to write, and the sequencer which collections changed. A snapshot makes a collection's
view on first use. The digest of indexes that members compare became a sum, kept up at each change; the old one is used until the set
has upgraded. A copy of a store still gets the whole catalog in one record, so 0.3.1 can install it.

## Work that grew with the tables

That made creating linear, but not indexing. A job on 20 documents took 85 ms, and left a table of its own. RocksDB builds a new list of
all tables at every flush and ingest: at 2,800 tables its consistency check and key comparisons led the profile.

| Step, with 20 documents in each collection | Index 300 | Index 3,000 | Migrate 300 | Migrate 3,000 | Tables on a member |
|---|---|---|---|---|---|
| Persistent maps alone | 26 s | Stopped unfinished | | | 2,837 by then |
| Small collections filled in one step, garbage unlinked in batches, 32 migrations together (`cc28104`) | 3.4 s | 50 s | 10 s | Stopped unfinished | Over 5,000 when stopped |
| Small prefixes share a table (`391a975`) | 5.1 s | 44 s | 11 s | 121 s | 360 |

The first plan for small collections was a job that skips its flushes. But then a crash would take back an index that a member had listed,
until the job ran again. Filling the index in apply needs no flush either, and replay restores it before the member serves. A migration
keeps its last flush, its comparison and its turn to switch, and shares the flush with those that run beside it.

Shared tables must not span an index that is being built, or its ingests would land above the last level and be rewritten. So the
partitioner is told which targets are buffering.

## Garbage, comparisons and the cache

In processor time, migrating was 12.7x and dropping 16.8x. Single runs, on a busy machine:

| Change | Members | Migrate | Drop |
|---|---|---|---|
| A record for each prefix of garbage, not one list (`9495199`) | 3 | 13.1x | 18.7x |
| The tool waits for each turn's background work. Small collections are compared from memory (`8840078`) | 1 | 11.1x | 9.1x |
| The same tool on `583aba6`, twice | 3 | 17.5x; 17.1x | 14.7x; 11.1x |
| A collection of up to 1,000 documents is not warmed at its switch. A quieter machine | 3 | 11.0x | 9.1x |

The list of garbage was the wrong guess. The smaller set's turn ended before its round of freeing began, so that work was never counted.

A profile of migrating at 9,000 had 39% of its samples in `ValueCache::Hand`. Each switch walked the whole cache of values twice, to carry
its documents over, and the cache holds more the more collections there are. Larger collections still pay for that walk, and add a table each.

## Ten times the collections

`tools/many_collections.py` on `f54f9d1`: two sets of three members, with 20 documents in each collection. The sets take turns on one
32-core machine that was busy with other work (load average 60 to 115), so trust the ratios more than the times. One run.

| For each collection in turn | 900 | 9,000 | Ratio | Ratio of processor time |
|---|---|---|---|---|
| Create | 4.3 s | 42 s | 9.8 | 11.9 |
| Build an index | 16 s | 166 s | 10.5 | 11.5 |
| Migrate, by `underway migrate DATABASE` | 30 s | 310 s | 10.3 | **12.7** |
| Drop | 3.5 s | 35 s | 10.0 | **16.8** |
| 5,000 single inserts into one collection | 21 s | 21 s | 1.0 | 1.0 |

The goal is at most 12 times. A collection of over 1,000 documents or 1 MiB takes a whole job, which adds a table, and each flush costs
time for every table. With 1,100 documents in each, an index on 400 took 19 s and on 4,000 took 196 s (10.4 times, and 11.6 in
processor time). More of those, and their migration, have not been measured.

## A database for each firm

With 3,000 databases of three collections, `listCollections` and `dbStats` walked every collection of the set. They now begin at the
database's prefix, or at the name in the filter (`7684b9f`). Three members on one 8-core machine with their data in memory, one run:

| For each in turn, in seconds | 900 collections | 9,000 | 9,000 before, on another machine |
|---|---|---|---|
| Create by an insert | 1.35 | 13.5 | |
| Build two indexes, one unique | 3.9 | 41 | |
| Build a TTL index | 2.8 | 26 | |
| Replace an index | 2.8 | 26 | |
| `collMod` | 0.80 | 8.9 | |
| `listCollections` of each database | 0.14 | 1.5 | 21 |
| `dbStats` of each | 0.13 | 1.5 | 20 |
| `underway index advise`, once | 0.43 | 4.0 | 23 |
| Refill a wiped member, once | 1.1 | 10 | |
| 2,000 inserts into one collection | 1.41 | 1.36 | |

A thirtieth of those collections then got 1,500 documents. Migrating them all took 14.8 times the processor time, and dropping them 25 times
(12 in elapsed time). A profile of such a migration was led by the walk of the cache of values, at 12%. The drop was not profiled.

## Current figures

`tools/many_collections.py` ran twice on `681de54` and once on `5469101`, on 12 cores of a shared machine, with the data in memory. Other work filled those cores during the first run.
A time limit ended the third before its drops.

| For each of 9,000 in turn | Seconds | Over 900 | Processor time over 900 |
|---|---|---|---|
| Create | 26; 16; 13 | **12.2**; 9.8; 9.9 | 11.0; 10.2; 9.5 |
| Fill | 14; 14; 17 | 8.5; 9.6; 8.9 | 9.1; 10.2; 9.0 |
| Build an index | 55; 46; 69 | 9.9; 10.2; 10.0 | 10.4; 10.5; 10.2 |
| Migrate | 127; 85; 98 | 10.9; 9.6; 10.4 | **12.2**; 11.0; 11.5 |
| Validate | 15; 12; 12 | 11.0; **13.1**; 10.6 | 9.3; 9.7; 8.2 |
| Drop | 21; 13 | 10.2; 10.2 | 10.8; 10.1 |
| 5,000 inserts into one collection | 7.7; 6.3; 6.5 | 1.1; 1.1; 1.1 | 1.5; 1.4; 1.1 |

Every median meets the goal of 12. The inserts' extra processor time was looked at with four turns of 3,000 inserts into each set. Either set was the quicker twice. The thread that
differed most was the one that warms fresh pages, and no function of the catalog was near the top of the profile. On one member, inserts took the same time and processor time at both sizes.
