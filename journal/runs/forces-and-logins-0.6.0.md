# Checks of 0.6.0 with forces, logins and Node.js

These checks were model-run. They cover some of what [the aimed checks](aimed-checks-0.6.0.md) left out, and the last changes to unique keys and thread pools. The model had written none of
the product. It then wrote the fixes in `19469b71`, so its runs are no independent check of that commit. Every run used unchanged release binaries and MongoDB 7.0, as separate processes
on three cores of one busy machine. The scripts are not in the repository.

## What was found

| | Fault | Found by | State |
|---|---|---|---|
| [KB1153](../bugs/kb1153-a-force-under-a-finish.md) | `finish` passed with writes missing after a force of the target | Reading | Fixed |
| [KB1150](../bugs/kb1150-one-block-for-two-mirrors.md) | One mirror's failed finish lifted the block on which another had passed | Reading | Fixed |
| [KB1151](../bugs/kb1151-custom-roles-pass-the-block.md) | `check` did not name users whose custom role passes MongoDB's block | Reading | Fixed |
| [KB1152](../bugs/kb1152-a-late-lift.md) | A delayed request lifts the next finish's block on MongoDB | Reading | Open |
| [KB1154](../bugs/kb1154-a-mirror-behind-repeated-outs.md) | A mirror stands still beside very frequent `$out`s | Accident | Open |
| [KB1155](../bugs/kb1155-a-collmod-beside-a-build-on-mongodb.md) | `run` exits at a `collMod` while a MongoDB target builds an index | The load of mirrors | Open |

## "The source took a write in spite of its block"

The earlier run's log shows that its source was Underway, and not MongoDB as was first reported. It ran `88be2b1a`, before the fix of [KB1061](../bugs/kb1061-a-finish-beside-an-out.md), with `$out`s
in its load, and the source's leader had just been killed. That run's data is gone, so the cause is inferred from these repeats. The table counts the finishes that failed with that message.

| Load beside `finish` | `88be2b1a` | With the fix |
|---|--:|--:|
| Updates only | 0 of 20 | Not run |
| Slow `$out`s | 0 of 20 | 0 of 20 |
| `$out`s with a tenth of that work | 9 of 20 | 0 of 20 |
| A restart that leaves a `$out` to clean up | 1 of 1 | 0 of 1 |

Six clients then wrote to three members of MongoDB without a rest, by inserts, batches, transactions, `findAndModify` and `$merge`, through 58 finishes on `b7e16344`. A fault was drawn for each pause, and
another for just after it: 93 kills, pauses and step-downs in all. The targets had all 56,987 acknowledged writes, and equalled the source.
On `19469b71` the same held for 45 finishes, 71 faults and 55,427 writes.

The earlier load of mirrors there and back, with MongoDB, ran on `19469b71` for 10 mirrors and 45 faults. All ended equal. Nineteen finishes had to be repeated. Nine of those reported
collated `_id`s as in KB1125, three met KB1155, and seven came before `run` had begun or while a set was down.

## Unique keys and thread pools

Three writers each know which of their keys are held in a collated, a compound and a partial unique index. They offer held keys, old and just written, and fresh or just freed keys, alone, in
batches and in transactions of up to 8,000 documents. Meanwhile the indexes are rebuilt, replaced or made unique, and the collection migrates. The faults are kills of one member or all, stops,
pauses, and a wiped member that is then asked to lead. A duplicate is judged only if its index was unique throughout. At the end all three members must equal the model and pass `validate`.
An index that was dropped on purpose was caught.

| Source | Seconds | Faults | Builds | Migrations | Duplicates, all refused | Documents with free keys, all taken |
|---|--:|--:|--:|--:|--:|--:|
| The change in `a19ff918` | 180 | 25 | 44 | 7 | 11,780 | 122,933 |
| `19469b71` | 420 | 73 | 77 | 16 | 41,281 | 394,355 |
| `19469b71`, `--max-queued 2` | 300 | 45 | 69 | 7 | 35,397 | 345,315 |
| `98d2e44c` | 240 | 43 | 52 | 7 | 45,461 | 388,590 |

The third run also sent bursts of 24 long queries, to try the fix of KB1170. Of those, 823 were answered correctly, 933 were refused with error 262, and 44 met a network error. No queue was left at the end.

## TLS, logins, Node.js and forces

These runs used `19469b71` and the Node.js driver 7.10, on sets of three with TLS and logins.

- **Forces that lose nothing.** Four sessions wrote, and read their writes on any member, beside builds, migrations, a stream, an archiver and a mirror that copied a changing password. Two runs of
  about 400 s had 124 faults, of which 24 were forces to the leader. All 41,373 acknowledged writes were kept, and the stream gave each document once and in order. Both mirrors ended equal, after the
  restart of `run` that a force now asks for. Twenty restores to random times were right. A planted lost write was caught, in a short run that also showed a race in the script's handling of that restart.
- **Forces that lose writes.** The survivor stopped at a random point of a unique build, in five cases with a migration too. In all 16 cases the stream ended with error 280, and restores to before and
  after the force had the right documents. The index was ready in 4 cases, and absent in the 12 where the force had brought a duplicate back. An earlier run ended after 7 good cases, by a wrong option in the script.

## Not covered

Partitions, power cuts, wrong clocks, rotating certificates or keys, `--where` beside a force, and a force during the way back. By reading, a target whose members all return to old disks during a
`finish`, without a force, could still lose writes as in KB1153.
