# KB77: a statement job could kill each leader in turn

**Found by** independent, model-run checks of the limits and of the write path.

**How it showed.** A job whose filter and evaluated `let` passed 64 MiB aborted the leader. A job that took all memory was resumed by each
new leader within a second, which left no time for `jobs abort`. One was harmless under its hint, and deadly without.

**Cause.** Nothing bounded the job's first entry. A resume was logged only with its first step, so no leader knew of earlier deaths. The
hint was not in the record.

**Fix.**

- A definition of over 63 MiB is refused before the job starts, and the sequencer refuses any entry that is too long instead of aborting.
- A resume commits before any work. After three without progress the job waits, from 5 s up to a minute, and can be aborted meanwhile.
  It does not end by itself, since ordinary failovers would then leave it half done.
- The record keeps the hint, which is dropped only if its index has gone.

The memory that an expression or a plan may take is bounded where those run, not here.

**Test.** The three tests of `StatementJobTest`.

**Cost.** One more entry at each resume. The job's records gain the optional fields `hint` and `resumesInVain`, which older releases skip.
