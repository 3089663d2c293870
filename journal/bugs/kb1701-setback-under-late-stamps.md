# KB1701: in a quiet set of three, a short jump of the clocks made the next hour unrestorable

**Found by** a model-run tester of the archive. It is a rest of KB1321.

**How it showed.** All clocks were an hour ahead for 6 s. A restore to a time 12 s later was refused in six runs of seven, while `status` and `verify` gave it as restorable.

**Cause.** A jump counts as undone by a setback of its size, within 3 s. But a leader with peers stamps entries as late for 3 s after a setback, and that time is missing from the setback's size. The sizes differed by 3.1 to 5.0 s.

**Fix.** A setback that follows late stamps may be 3 s smaller still, or a tenth of its size if that is less. The tenth keeps a small correction from passing for the end of a short freeze.

**Limit.** `status` and `verify` did not leave out the times that a restore rightly refuses after a setback, until [KB1785](kb1785-status-listed-times-in-doubt.md).

**Test.** `SetbackTest.ASetbackUnderLateStampsStillUndoesAJump`.
