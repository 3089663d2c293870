# KB1785: `archive status` and `verify` listed times that a restore refused

**Found by** a model-run tester of the archive, and first noted as a limit of the fix for KB1701.

**How it showed.** A clock was 4 s ahead and was put right. Both commands said that every time was restorable, and a restore to one of those seconds exited with 1.

**Cause.** They went by the names of slices. A restore also goes by the notes in `doubts/`, by the setbacks in the log, and by late stamps.

**Fix.** They ask the restore's own function about the times around each irregular step of the clock, bisect where two answers differ, and list the result as `doubts`. That function now takes
readings of the clock in place of entries, so each slice is read once. `earliest` and `latest` mean what they did.

| Option | Why it lost (by reading) |
|---|---|
| List only the notes in `doubts/` | Most refusals come from setbacks in the log, which have no note |
| Work the ranges out by rules of their own | Two sets of rules would drift apart |
| List them as gaps | `verify` would fail for a week after an ordinary spell of late stamps, with nothing to repair |

**Cost.** `status` reads the slices in which stamps stood still, their neighbours, and then those with a long step. While the stamps stand after a large setback, that is all the log since. `verify` keeps a few readings of each slice in memory.

**Limit.** Since the fix for KB1800 and KB1801, late stamps have slices of their own, and every slice that spans over 3 s is read. What is left is a spell in the midst of a shorter slice that 0.6.0 saved. Its name is like any other, so
only reading the whole log finds it, as `verify` does. `tests/known/test_archives_of_0_6_0.py` shows it.

**Tests.** `test_a_time_is_listed_only_if_it_is_restored` restores at both sides of each edge, and failed before. `DoubtFinderTest.ItFindsWhatARestoreRefuses` ran once with 3,000 random logs. Given every slice, it
matched the restore in all. By names it differed in 54, and only for times under late stamps. `test_no_step_of_the_clocks_gives_a_wrong_answer` now requires each restore to do what `verify` said.
