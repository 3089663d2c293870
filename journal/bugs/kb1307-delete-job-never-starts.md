# KB1307: a delete job that had to sort neither ran nor failed

**Found by** an independent, model-run check.

**How it showed.** On nearly full disks it repeated its scan every 12 s, and was not among the jobs.

**Cause.** Its sort had no room to spill, and the job tried again for ever.

**Fix.** It then walks by `_id`, which needs no sort. If that is impossible, as with `$text`, a job that has not begun fails with error 14031, and a begun one waits with
a note.

**Test.** `test_a_delete_job_whose_sort_has_no_room_walks_by_id` in `tests/e2e/disks/test_large_writes_on_small_disks.py`.
