# KB728: after a failover, 4,000 TLS connections never got back in

**Found by** an independent, model-run measurement.

**Cause.** The network threads took every handshake forward in turn, so none ended before its client gave up, and requests waited behind them.
A client that stalled within its handshake was also never closed.

**Fix.** See [the design note](../design/reconnect-storms.md).

**Test.** `test_connection_storms.py`, and `AnIdleConnectionHoldsNoBuffer`.
