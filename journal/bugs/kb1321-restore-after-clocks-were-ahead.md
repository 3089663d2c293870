# KB1321: a restore lacked writes after the clocks had been ahead

An independent, model-run check of 0.6.0 found it. The clocks were an hour ahead for 3 s. Every restore into that hour ended at the jump and exited with 0, and the archiver pruned its week.

Stamps never fall, and both took them for the time of day. [The design note](../design/clock-setbacks.md) has the fix. `test_archive_times.py` and `ContentsTest.AJumpOfTheClockExpiresNothing` show it.

While the stamps stand still, `archive status` and the archive's age still go by them, so a dead archiver shows no age until the clocks catch up (KB1440).
