# KB43: damage made a member exit at every start

**Found by** independent, model-run checks of storage and of earlier suspicions.

**How it showed.** In three ways: a damaged table of a side buffer, a set shrunk to one that met damage as it started, and a set of one whose
compaction met a damaged block.

**Cause.** Damage in a side buffer was left to its job, though apply reads one too. The shrunk set wrote a note to set its store aside before it knew that it was
alone, and then obeyed it for ever. The set of one took its stopped store for a log that does not fit.

**Fix.** When apply meets damage, it has the side buffers checked, and the member is repaired. A member that holds the only copy removes such a note.
If its store stops, it starts itself again with compactions off. A first fix restarted it as it was, and an independent, model-run check found
that the compaction then often stopped the store again before the log was replayed.

**Left.** A merge of small tables, a drop or apply itself can still meet the damaged block, and restart the member.

**Tests.** `CheckTest.DamageInASideBufferIsReportedOnRequest`, `test_the_only_copy_ignores_a_note_to_set_it_aside` and
`test_the_only_copy_goes_on_after_a_compaction_meets_damage`.

**Cost.** Such a set of one grows slower and larger as it is written to, until a backup is restored.
