# KB105: idle sockets silenced `/healthz`

**Found by** an independent, model-run check of earlier suspicions.

**How it showed.** After 400 idle connections to the HTTP port, the liveness probe waited 31 s.

**Cause.** At 128 connections the server accepted no more, and each idle one was given 10 s.

**Fix.** A further client takes the place of the oldest connection of the host that has the most. Sixteen are accepted in each turn of the
loop, so a request is read before later arrivals can displace it. Closing only connections without a whole request was rejected: a client
can also send its request and never read the reply.

**Test.** `test_idle_connections_do_not_keep_a_probe_waiting`.

**Cost.** A host with over 128 HTTP connections at once loses its oldest.
