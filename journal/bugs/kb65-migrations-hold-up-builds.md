# KB65: thirty-two running migrations held up a build

**Found by** an independent, model-run check of jobs.

**How it showed.** A build of another collection stayed `queued` until a migration ended.

**Cause.** One limit of 32 tasks covered builds, migrations, verdicts and discards.

**Fix.** Each kind has its own 32. They still share `--job-memory-mb`.

**Test.** `test_running_migrations_leave_room_for_a_build` in `tests/e2e/test_job_mix.py`.

**Cost.** More threads at the worst.
