# KB490: handovers that had helped made the next one slower

**Found by** an independent, model-run check of the fixes to leadership.

**How it showed.** Large packets between the leader's site of two and the other three members were lost, 16 times, with 4 s of calm between.
Writes first resumed after 2 s, and at the end after 16 to 18 s. With 12 s of calm one gap was still 10.7 s.

**Cause.** Three faults.

- A leader's patience doubled with each handover, unless it had led for 10 s without trouble. That is meant for a fault that every leader has,
  but handovers that had helped counted too.
- A member that has yielded declines two requests to take over. Once all had yielded, asking each in turn outlasted the handover, which failed.
- Meanwhile the leader asked its neighbour behind the same bad link, which took over and had to yield too.

**Fix.** A member forgives its handovers for lost entries once a successor still commits 2 s into its term. That alone left gaps of 6.8 s. So
after four requests in vain the leader asks twice at once, and until a handover has failed to help it asks only members that its entries do not
reach. The longest gap is now 2.9 s. No message changed, nor any rule for votes.

**Test.** `Health.HandoversThatHelpedDoNotSlowTheNext`.

**Cost.** If the only member that could do better is one that gets the leader's entries, it is tried one handover later.
