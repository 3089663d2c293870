# KB1265: the pause outlasted its limit while the target was lost

**Found by** an independent, model-run check of release 0.6.0.

With a limit of 2 s neither set took writes for 36 s, and the failed finish passed later. The source could be released only after a write to the target.

**Fix.** A thread of `run` now lifts an unsealed block at the limit, and the seal then fails. If the target is lost just between the seal and the record of
agreement, no process can know the outcome. The source then stays blocked, and `finish` says that the outcome is unknown.

**Test.** `test_the_pause_ends_at_its_limit_without_the_target` in `mirrors/test_one_writer.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
