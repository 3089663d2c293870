# KB616: the command line's connections had no keep-alive

**Found by** an independent, model-run check, by reading.

**How it showed.** It was not reproduced. A firewall that forgets silent connections would drop the reply to a long request, such as that of `index verify`. The command would wait for ever,
since the member still answers on the connection that watches it.

**Cause.** Only the server's end had a keep-alive, at the system's default of two hours.

**Fix.** The command line probes a connection after 120 s of silence.

**Test.** `Dialer.AConnectionThatWaitsIsProbedWithinTwoMinutes` checks the socket's options.

**Cost.** None.
