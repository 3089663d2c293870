# KB19: a migration took more disk space than the manual states

**Known** from the project's own [runs](../runs/migration-final-runs.md), where two members reached 2.6 times the collection's size. The bound is 2.5.

**How it showed.** One member migrated 200 MB of documents that do not compress, five times in a row for each setting. Its store was measured every few ms.

| Setting | Peaks before | Peaks after |
|---|---|---|
| `--threads 16` | 2.35 to 2.80 | 2.18 to 2.22 |
| `--threads 16 --job-memory-mb 64` | 2.26 to 2.58 | 2.23 to 2.29 |
| `--threads 2 --job-memory-mb 16` | 2.34 to 2.37 | 2.15 to 2.24 |

**Cause.** A round of the merge should end after a twelfth of the runs, which are then freed. But it sees that limit only as pieces end, and with
over 64 runs there could be just one piece for each worker. The first round then wrote most of the copy beside all of the runs. Rounds that
merge runs into fewer runs had no such limit at all.

The first report may have had another cause. Those two members began at 9.8 GB, still compacting, and their peak was 2.2 times that. Room for compactions is
stated separately.

**Fix.** A migration cuts its runs into at least 24 pieces, and into 12 for each thread if each piece still has 4 blocks of every run. Its workers hold at most a twelfth of
the pieces at once. Both kinds of round have the limit. Counting bytes as they are written would not do: workers that are spread over all keys free no run.

**Test.** `AMigrationMergesManyRunsASmallShareAtATime` in `tests/unit/job/migration_test.cc`.

**Cost.** A migration with many small runs merges on fewer threads, down to two, and reads up to a quarter more of its runs. If they are tiny it may read more than that. The runs above were no
slower, but had four cores of a loaded machine. Large migrations were not timed again.

The slow migrations of the same report have [their own entry](kb19-slow-migrations.md).
