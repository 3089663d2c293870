# KB412: members restored from different backups of one log position formed one set

**Found by** an independent, model-run check of the last fixes. Another showed that the first fix was partial.

**How it showed.** Two members were restored from backups of two sets, both at position 31. Both served, with different answers, and `underway status` passed.

**Cause.** Both logs began at term 0 and that position, so appends matched. KB247's guard judged only orders to copy.

**First fix, in 0.5.0.** A leader sent its backup's origin ahead of the first append, and a member refused it only if it knew both origins. So nothing was
checked for a backup without an origin, after a broken connection, or under a leader that had been empty.

**Fix.** The base of such a log has an id. A backup's is derived from its origin, or else from its files. A store that lost its log gets a random one.
The id is a trailing field of the configuration, so copies carry it, and the founding entry repeats it. Every leader, of any release, sends that entry as it
is, and the check is part of taking it. A member takes the entry only if the ids are equal. If both are of backups and differ, a restored member stays out.
Otherwise, as when an earlier release founded the set, the member copies the leader. A restored one first saves its store in `damaged/left-out.restored`.

**The same mistake elsewhere.** Stores that had lost their logs matched by position too. The entries of a founding that never committed passed for another
set's entries of the same term. And a backup took the origin from before a force that came just ahead of its checkpoint.

**Not tried.** Always copying would make restoring several members useless. Staying out whenever an id is unknown would refuse correct restores in a mixed set.

**Limits.** A member that still runs an earlier release checks only what that release checks. One that has already joined on other data is not found out later.

**Tests.** `tests/e2e/test_mixed_backups.py`. Sets that mix this release with 0.3.1, 0.4.0, 0.4.1 or 0.5.0 were also restored, in seven arrangements each,
and upgraded one member at a time.

**Cost.** Eight bytes in a restored set's configuration, and a comparison or two for each message received. The first start on a backup without an origin
reads the last 64 KiB of each file. Members that cannot prove their base now copy the store, where they took entries before.

**What stays open, and why.** Two stores that an earlier release has already joined agree in set, term, position and every id, and may differ in any one document.
So nothing short of reading both whole can tell them apart, and that cannot come before a member serves in a rolling upgrade. Nor does anything say which is right, so
a repair could destroy the only good copy. `underway index verify` makes that comparison when an operator asks.

**Tried in code, and undone.** In a prototype of about 35 lines, a new leader logged a pin at set version 8. Each member hashed all its documents at that pin, and put the sum into its job report, where the leader compared them.
In one run each, with one document, the leader named the odd member within 0.6 s of its election in sets of two and three, and named none in a set with equal data. But it fixes nothing, and the expected failure still failed:

- Every member went on serving its own answer. In a set of two no majority can say which is right, and in a larger one the majority may be the ones on the wrong backup.
- Acting on the sums means that members stop serving, or set their stores aside, on one comparison. A mistake in it, such as a pin during a migration, would do that to healthy sets. There was no time to test that.
- The pin is not durable, and nothing records a finished comparison. So every new leader would make all members read all their data again.

A sound version is a job, with a durable snapshot, a pace and a verdict in the catalog, and then an operator's choice of the copy to keep. That is possible, and is not built.
