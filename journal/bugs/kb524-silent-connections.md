# KB524: silent connections starved Node.js transactions

**Found by** an independent, model-run check of the fix for KB522, before its release.

**How it showed.** Another program on the client's host opened five connections a second that sent nothing. Contended transactions fell to about 120 in 10 s, and snapshot reads took 200 ms.

**Cause.** A connection with no handshake counted for every client of its host, for 250 ms.

**Fix.** Once such a connection runs out of time or closes after more than 20 ms, its host's connections get only 20 ms for their handshake, for the next 10 s.
The finder's load then made 1,686 transactions, in one run on a busy machine. A short time for all hosts would have let KB442 back in wherever a handshake is slow.

**Test.** `SilentConnectionsOfAHostThatProbesCountOnlyBriefly`. It was seen to fail when no host is remembered.

**Cost.** On such a host, an abort does not wait for a connection whose handshake takes over 20 ms to arrive.
