# KB522: another program's connections starved Node.js transactions

**Found by** an independent, model-run check of the fix for KB442, before its release.

**How it showed.** Beside five short PyMongo clients a second on the same host, contended transactions fell from 2,007 to 134 in 10 s.

**Cause.** An abort waited 250 ms for every idle new connection of its host, such as a monitor's.

**Fix.** After its handshake a connection counts only for clients that describe themselves alike. A monitor stops counting when it begins to wait.
A connection that is ready gets 20 ms, and twice the time that it took to open.

**Test.** `AnotherClientsDoesNotCountAndASpareOnlyBriefly`. It was seen to fail when another client's connection counts, and when a ready one gets the full time.
`test_an_abort_leaves_an_asynchronous_driver_time_to_connect` was seen to fail without the 5 ms below.

This fix also left KB442's test checking only a connection with no handshake. Two reviews noticed, and it now checks one that has announced a login too.

**Cost.** A command that follows its handshake later than that is no longer awaited. Programs on one host with the same driver and `appName` still wait for each other.

**What went wrong first.** The long wait had hidden a race: the other command's connection may arrive just after the abort. Without that wait, 10 of 24 rounds of asynchronous PyMongo
were wrong again, and 1 of 40 of Node.js. So these drivers' aborts now wait 5 ms before they look, and no round of 24 and 80 was wrong. The finder's contended load then made 1,984
transactions, against 3,400 and 3,770 without the 5 ms, in single runs on a busy machine.
