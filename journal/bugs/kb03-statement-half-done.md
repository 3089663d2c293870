# KB3: a statement past the atomic size was seen, and left, half done

**Found by** the project itself: the manual described these jobs, while its guarantees said that no statement is left half done.

**How it showed.** Readers saw over 60 totals of one `updateMany`. Another failed on one document and left 270,000 changed.

**Cause.** A statement that outgrew an atomic change became a job, without its caller having asked.

**Fix.** At that point nothing has taken effect, so it now fails with write error 257, which gives the limits and says what to do. It runs
as a job only if its command has `comment: "runAsJob"`, which every driver can send. Jobs that are already in a log are still finished.

Making any size atomic needs hidden staging on disk, with conflicts tracked for every document. That was not tried.

**Test.** `test_unless_it_asks_for_a_job_it_is_refused_and_changes_nothing` and `SelectionTest.AStatementThatChangesTooManyIsRefused`.
The tests of jobs keep their checks and ask for the job.

**Cost.** A program whose `updateMany` or `deleteMany` changes over 1,048,576 documents, 192 MiB or 256 MiB of index entries now gets an
error. It must split the statement, drop the collection or add the comment, and then cannot use the comment for anything else. The error
comes only once the scan has found that much.
