# KB560: a new member got its vote before it had applied its log, and writes stopped

**Found by** an independent, model-run check of the core.

**How it showed.** One of three members was dead, and `member add` ran under steady writes. When the copy ended, no insert was acknowledged for 8.3 s.
The pause grew with the copy.

**Cause.** The leader asked only that the joiner had the entry that added it, which the copied store holds. All that was written during the copy was
still to be applied. The joiner was then in every majority, and a leader takes no writes while its majority is 128 MiB behind.

**Fix.** A joiner must also have applied all but the last 64 MiB of the log, or as much as a majority has. The longest pause was then 0.2 s.

**Test.** `Membership.AJoinerGetsItsVoteOnceWritesWouldNotWaitForItsApply`.

**Cost.** `member add` returns later. A joiner that is that far behind, and slower than the writes, gets no vote until they ease.
