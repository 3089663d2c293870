# KB57: `index replace` undid an acknowledged `collMod unique`

**Found by** two independent, model-run checks: one of jobs, and one of the operator's tools.

**How it showed.** While an index was being replaced, `prepareUnique` and `unique` both succeeded. At the replacement's commit the rule
was gone, and duplicates were accepted.

**Cause.** `SetUniqueness` changed only the old index, which the commit retires. The catalog cannot refuse it, since members of earlier
releases apply the same log.

**Fix.** The leader has rules of its own (`src/catalog/admission.cc`), which it checks against the very catalog that a change alters. Going
through each pair of changes gave these:

| First | Then | Now |
|---|---|---|
| Replace | `prepareUnique`, `unique`, `forceNonUnique`, `expireAfterSeconds` | Error 117, even if it would change nothing yet |
| Replace | `hidden` | Sets both indexes. Error 117 if only the successor would change, or only it has the key |
| Replace | The same, but for `hidden` | Error 117. It used to join the build and ignore the difference |
| Replace | Drop by the new key | Ends the build (KB64) |
| `prepareUnique` | Replace by an index that is not unique | Error 20, which only the command line used to give |
| Any change | A rebuild "as it is" that read the definition before | Error 117, through the new `asIs` |
| A replacement's commit | A drop or hide that had looked up the old key | Error 27 |

**Test.** `tests/e2e/test_index_pairs.py`. Each case fails on 0.4.1.

**Cost.** Those refusals. No existing log entry changes its effect.
