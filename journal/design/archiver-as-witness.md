# The archiver as a witness of the set's clock

**Problem.** The log cannot show that clocks were put back during a long outage (KB1521), or that a step of the clock was a freeze of all the member's clocks (KB1480). A restore then exited with 0 at the wrong place.

**Decision.** `readLog` also gives the set's time. The archiver keeps how far the stamps have been ahead of its own steady clock. If the set's time falls over a second below that, and the log has an
outage there, the archiver saves the times that were passed twice as a small file in `doubts/`. It also notes a long step that took about as long by its own clock. A restore refuses the first kind,
and does not take the second for a jump.

| Option | Why it lost (all by reading) |
|---|---|
| Refuse every time by which stamps were ahead of the archiver's wall clock | One slow clock on the archiver's machine, or clocks that stay ahead, would refuse every restore |
| Judge by the stamps alone | A follower that lags looks like a clock that went back, so the seconds before a failover would be refused. It now serves for members of 0.6.0, since such a doubt is withdrawn (KB1698, KB1699) |
| Judge by one member's own clock | One wrong clock must harm nothing |
| Put the note into a slice | A restore would have to read later slices to find it, and release 0.6.0 could not read them |
| Let the member compare its steady clock | That starts anew at a reboot, which is when clocks are put right |

**Cost.** One field in each reply to `readLog`. A copy of the archive without `doubts/` restores as it did before, and `verify` cannot miss that folder. What the archiver has measured is lost when it restarts.
