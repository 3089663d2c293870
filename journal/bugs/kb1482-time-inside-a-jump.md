# KB1482: a restore to a time that the clocks had jumped over lacked writes

A model-run tester of the fixes for archives found it. The time lay after the jump and before the first entry with a right clock, and the restore ended at the jump.

Only a setback past the time itself was considered. A time inside a long step is now refused if the clock later went back into that step and never showed the time.
`test_a_restore_goes_by_true_times_after_the_clock_was_ahead` shows it.
