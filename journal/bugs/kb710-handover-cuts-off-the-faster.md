# KB710: a handover cut off the faster of two members that were catching up

**Found by** an independent, model-run check.

**How it showed.** In a partial partition, with two members fetching the log, the leader handed over to a member that reached only the slower. Writes stopped for 55 s.

**Cause.** The rule had to predict the speed of links that nobody had measured. It was the seventh bug of that rule.

**Fix.** The rule is gone. Messages [go through a bridge](../design/who-leads.md), so the leader keeps its own links and gains the others. That also ends KB374.

**Tests.** `test_partial_partitions.py`, `routes_test.cc`, and the simulator's trial of a partial partition.
