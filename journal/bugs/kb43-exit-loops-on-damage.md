# KB43: damage made a member exit at every start

**Found by** independent, model-run checks of storage and of earlier suspicions.

**How it showed.** In three ways: a damaged table of a side buffer, a set shrunk to one that met damage as it started, and a set of one whose
compaction met a damaged block.

**Cause.** Damage in a side buffer was left to its job, though apply reads one too. The shrunk set wrote a note to set its store aside before it knew that it was
alone, and then obeyed it for ever. The set of one took its stopped store for a log that does not fit.

**Fix.** When apply meets damage, it has the side buffers checked, and the member is repaired. A member that holds the only copy removes such a note.

Two earlier fixes restarted a set of one whose compaction had met damage, first as it was and then with compactions off. An independent,
model-run check found that the first often stopped again before the log was replayed, and the second left merges of small tables, drops and
apply. Now nothing restarts it:

- A compaction of any kind that meets damage has changed nothing, so it no longer stops the store. It reports the damage, and compactions are
  turned off. In a larger set the member thus serves until its turn to be repaired.
- Apply leaves an index of a small collection to a job if it cannot read the documents.
- If apply needs the damaged block itself, as to replay a patch, the member says so and waits. It cannot answer without that entry.

**Tests.** `CheckTest.DamageInASideBufferIsReportedOnRequest`, `StoreMachine.DamageThatAnEntryMeetsInASideBufferIsReported`,
and the four `test_the_only_copy_...` of `test_damage.py`. That of a compaction
used to wait for the restart, and now forbids one.

**Cost.** Such a set of one grows slower and larger as it is written to, until a backup is restored.
