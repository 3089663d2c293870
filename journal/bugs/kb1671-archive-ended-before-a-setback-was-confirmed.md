# KB1671: a restore ended early if the archive ended just after clocks were put right

**Found by** `test_no_step_of_the_clocks_gives_a_wrong_answer`, in a run of CI on a busy machine. It may explain two early restores that a tester had seen.

**How it showed.** The restore exited with 0, and had 29 of 33 documents.

**Cause.** All clocks were 3 s ahead for one entry, and were then put right. A lower reading is believed only after 2 s, so the next entries were marked late, and the archive ended with them.
A restore passes over late entries. It thus saw no setback, and took the fast clock's step for the time.

**Fix.** If late entries at the end of the log note a setback, the times from 3 s before it are refused. The next exact entry settles them.

**Test.** `SetbackTest.ALogThatEndsBeforeASetbackIsConfirmedCannotTellItsLastTimes`. The archive of the failed run is now refused at that time.
