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
