# KB1503: old versions made a running build start over

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside updates that kept the live data the same size, the tables grew to four or five times the data, and the build was discarded again and again.

**Cause.** The sweeper rested during any job until writes had no room, and that line lies below the one at which a job that has begun is discarded.

**Fix.** It sweeps beside builds, and lets postponed compactions go while there is too much dead data. At the line for begun jobs, dead data is freed as on a full disk, and no
job is discarded until that is done or a minute has passed.

**Test.** `tests/e2e/disks/test_dead_data_beside_jobs.py`.

**Cost.** Compactions compete with a build once a quarter of a family is dead. That was not measured. A job that must be discarded can stop writes for up to a minute first.
