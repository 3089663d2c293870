# KB534: a paused donor kept a called-off copy going

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** The case of KB511, with the donor paused and not killed. No write succeeded for 16 to 24 s.

**Cause.** The copy looked only between reads whether it was called off, and a read waits 15 s.

**Fix.** A thread looks every 200 ms, and breaks the connection off.

**Test.** `CalledOffCopy.AReadFromASilentDonorEndsBeforeItsTimeout`.

**Cost.** One idle thread for each connection of a copy. A connection that is still being made waits out its own timeout.
