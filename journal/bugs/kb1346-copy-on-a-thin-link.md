# KB1346: a copy over a link of 2 Mbit/s never advanced

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The member stayed at 0% and kept the link full.

**Cause.** A chunk of 4 MiB had 15 s in all, even while its bytes arrived.

**Fix.** The patience now counts for each 64 KiB, at both ends.

**Tests.** `Channel.ALongMessageMayOutlastThePatienceWhileBytesArrive`.

**Not covered.** A source still drops a checkpoint that nobody has asked for in two minutes, which by reading needs about 0.3 Mbit/s.
