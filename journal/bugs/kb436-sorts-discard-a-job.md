# KB436: large sorts made a member discard its job

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** On a 2,700 MiB disk with 573 MiB of data, clients opened sorted cursors during a build. The member discarded the build at 64%
and began again. Migrations went the same way.

**Cause.** A job is discarded at a higher level of free space than that at which the files of sorts are revoked. Whichever looked first won.

**Fix.** When a plan would discard work for want of space, the member revokes those files, measures again and plans anew. Revoking also empties a file that another
thread has marked and not yet emptied. A file is emptied before it leaves the list, so that one that is being closed is waited for.

**Test.** `FilesThatCanBeRevokedGoBeforeAJobsWork` failed without the fix. The first case now runs 24 sorts with no document redone.

**Cost.** While a job has begun, sorts fail up to 32 MiB sooner. Their files can still pause a job. The fix relies on a truncation freeing space at once, and
was tried only on ext4.
