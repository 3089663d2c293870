# KB1326: a split event lost its later fragments at a resume

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** An `updateLookup` stream gave fragment 1 of 2. The document was deleted, and after a failover the driver got the next event, with no error.

**Cause.** A resume made the event again and gave the fragments with greater numbers. With another lookup it can be whole, split elsewhere, or fail its filter.

**Fix.** In such a stream, a fragment's token has a checksum of the fields still to come. A resume gives exactly those fields, wherever the event would now split,
or else fails with error 280. The last fragment has a part number of its own, so a resume after it owes nothing. Failing whenever the count of fragments differs
lost: an event can split elsewhere into as many, and a delete would end streams that can go on.

**Tests.** `tests/e2e/streams/test_large_events.py`.

**Cost.** Those tokens are 16 characters longer, so they wait for set version 8 (KB1573).
