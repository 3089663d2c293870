# Aimed checks of 0.6.0

These checks were model-run, by a model that wrote none of the product. They aim at pairs of features, at the last fixes, and at some of what [the independent check](independent-check-0.6.0.md)
left out. Every run used unchanged release binaries and MongoDB 7.0, as separate processes on four cores of one busy machine. The scripts are not in the repository.

## What was found

| | Fault | Found by | Shown | State |
|---|---|---|---|---|
| KB1123 | If `mirror run` stopped while the target built an index, and the source then dropped that index, the build committed after `finish`. A TTL index so deleted all 60,000 documents | Reading | 2 of 2, and once with a plain index on MongoDB. Not if `run` kept going | Fixed in `947b7ae8`, after which 0 of 3 |
| KB1120 | MongoDB's write block waits for open transactions. If `run` ended meanwhile, the block landed after the failed `finish`, and neither `run` nor `abort` lifted it | Reading | 3 of 3. Not if `run` kept going | Fixed in `1bdcdb16`, after which 0 of 3 |
| KB1124 | That fix missed a block that MongoDB was just recording | Random timing, with logins and failovers | 2 of 133 | Fixed in `947b7ae8`, after which 0 of 91. That is weak evidence for so rare a race |
| KB1121 | The way back from a restored set dropped the old set's collections before it copied them again | Reading | Once. Not without the restore | Fixed in `1bdcdb16`, after which they stay |
| KB1122 | The return of one database lets MongoDB's old copy of another take writes | Reading | Once | Open |
| KB1125 | `finish` reports false differences if collated `_id`s keep changing their spelling. The copies were equal at rest, and after a second `finish` | The load of mirrors | 8 of 8, and 0 of 7 with one spelling | Open |

By reading, the cause of KB1125 is that a round keys its `_id`s by their bytes. Two spellings can so go to two workers, and one reads back what the other wrote.

## Jobs beside renames and `$out`

One collection of 3,600 documents gets random builds, replacements and drops of collated unique, partial and text indexes. It also gets migrations, renames between databases and a `$out` onto itself.
Jobs are slowed, paused and aborted. The faults are kills of one member or all, pauses, step-downs and wiped disks. A preloaded library makes disks look tight, so that members migrate in place.

Three writers check their reads, on any member, against their own models. A fourth client tries duplicates in other spellings. A mirror and an archiver run once every member has the new release.
At the end every member, the mirror's target and a restore must have the same documents, indexes and options, and `validate` must pass. A planted lost write was caught.

| Source | Set | Seconds | Writes | Reads | Faults | Renames; `$out`s | Turns in place | Violations |
|---|---|--:|--:|--:|--:|---|--:|--:|
| `88be2b1a` | 3 | 150 | 31,630 | 14,047 | 27 | 44; 15 | 3 | 0 |
| `88be2b1a` | 3, default collation | 150 | 27,734 | 11,982 | 37 | 37; 7 | 3 | 0 |
| `88be2b1a` | 3, upgraded from 0.5.2 meanwhile | 240 | 57,223 | 23,265 | 49 | 55; 11 | 5 | 0 |
| `88be2b1a` | 5, default collation | 500 | 65,773 | 29,909 | 106 | 130; 13 | 3 | 0 |
| `b0e12d31` | 3, default collation | 480 | 57,391 | 26,062 | 95 | 116; 15 | 6 | 0 |
| `b0e12d31` | 5, upgraded from 0.5.2 meanwhile | 480 | 42,128 | 16,927 | 109 | 119; 14 | 12 | 0 |

In the upgrades, the renames include those that the mixed set refused.

## Mirrors there and back

Two sets of three exchange their data again and again, under writes, transactions, drops, renames, `$out`s, and changes of indexes, options and views. The faults kill either leader, both, or `run`,
pause a leader, or leave a leader alone before it dies. After each `finish`, both ends must be equal, and a ledger must have every acknowledged write. A planted lost write was caught.
A `finish` that fails is repeated. From `97c69cd2` on, collated `_id`s also change their spelling, and some mirrors begin with an empty target.

| Source | Other end | Mirrors | Faults | Result |
|---|---|--:|--:|---|
| `88be2b1a` | MongoDB | 11 | 10 | A view differed, by MongoDB's fault: a `dropDatabase` that its block refuses still removes the views from its listing. That shows without a mirror |
| `88be2b1a` | MongoDB, the same seed, with views also read from `system.views` | 39 | 52 | Equal |
| `88be2b1a` | Underway, `--db` | 35 | 0 | Equal |
| `a139f60b` | Underway, two runs | 97 | 42 | Equal |
| `97c69cd2` | MongoDB | 17 | 32 | Equal |
| `97c69cd2` | Underway, `--db` | 46 | 45 | Equal |
| `b0e12d31` | Underway | 64 | 73 | Equal |
| `b0e12d31` | MongoDB | 2 | 17 | **The second mirror did not finish within the script's 150 s.** It met 15 faults and failed twice by KB1125, while three other loads shared the cores. It claimed no success |
| `b0e12d31` | MongoDB, the same seed alone on the cores. It does not replace the run above | 38 | 47 | Equal. Nine finishes failed by KB1125 |

## The fixes

| Fix | Case | On `a060bee2`, before it | On `88be2b1a` |
|---|---|---|---|
| KB981 | An index is dropped while a late member scans | Listed in `drain` 29 times of 29 | 0 of 30 |
| KB1063 | A migration waits for room for 160 s beside a build | A member served nothing for 41 s | All served |
| KB1067 | The target's leader is killed again and again during a real `$out` | `run` exited, 2 of 2 | Equal copies, 2 of 2 |
| KB1068 | A plain, text or replacing index commits in a finish while the leader is late, or is also killed | The index differed, 5 of 5 | 0 of 5, also on `a139f60b` |

- **KB1064.** The gate need not look at `let`, since a job stores its constants as values. A leader of 0.5.2 finished two jobs whose `let` had a new operator. It also outlived 17 commands that probe other gates.
- **`73cca67d`, the shorter pause.** Sixteen kinds of change to an index, made after `finish` had matched the indexes, all arrived in Underway and in MongoDB. So did ten kinds from MongoDB.
- **`8215691b`, writes by a collated `_id`.** Twelve clients sent 22,317 requests with rival spellings through 34 faults and migrations. Each acknowledged write took effect once, and a stream rebuilt the collection.
- **`52f30422`, a wide `$or` in `$expr`.** In 11,035 random queries, with and without indexes and collations, it matched the documents for which `$project` found it true.
- **`b0e12d31`, the head start.** Two clients ran 372 builds without a break, and paused, limited or aborted some, under 3.1 million writes and 25 kills or stops. Every member agreed with the model.
  Without faults, the slowest batch of 300 writes took 0.12 to 0.16 s, and 0.13 to 0.33 s before the change (three alternating runs of 35 s). These runs do not show that upkeep ever fell behind.
- **Restores into a mirror.** Either end was restored during a mirror or after it, with and without `--where`. Each mirror then failed, or finished with equal copies.
- No existing test lost an assertion between `95142337` and `b0e12d31`.

Two runs failed by faults of their scripts. One compared the ends of a mirror after a TTL of 3 s had begun to work in the target. The other counted a document's values again each time that a transaction put it back.

## Not covered

Wrong clocks, TLS, drivers other than PyMongo, power cuts, partitions, damaged files, `member force`, the copying of users, and `--where` under faults.

A `finish` once failed with "the source took a write in spite of its block", and passed when repeated. [Later checks](forces-and-logins-0.6.0.md) traced that to KB1061.
