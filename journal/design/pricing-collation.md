# Bounding the work of collation without changing a key

**Problem.** ICU cannot be interrupted, and its time is not bounded by the size of its keys. An independent, model-run check measured 0.85 s for an insert of
5,000 combining marks, and 14 s for 20,000. Apply makes keys, so one such string stopped a set.

**Decision.** A linear pass prices a string as its bytes, plus each mark's place in its run past the eighth. Whoever may still say no uses that price: a
request, the leader's check of a write, and the scan of a build that has not committed. Migrations, late builds and `validate` never refuse, and apply
[does without the key](measured-steps.md).

| Option | Why not |
|---|---|
| Record a costly document as unindexable | Apply removes an entry by making its key again, so stored entries would stay for good. An insert through an older leader would also be missing from a ready index |
| Break long runs with a joiner, as stream-safe text does | It changes keys |
| Limit only the longest run | Thousands of runs just under the limit cost as much |
| Never index a collated collection within apply | Every small collection would pay for a job. Apply now does it up to 1 MiB of work |
| Have the leader scan before it logs a build | That is a second scan of the whole collection |

These were weighed by reading, and none was built.

A scan that meets a costly document fails like any other, and is retried. Its member reports the failure as an objection, which aborts the job. If members of
an older release commit the job first, the retry has no limits and makes the real keys. Until then the leader holds back writes that would make apply key that
document.
