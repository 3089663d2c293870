# KB1232: four long reads stopped every query of over 100 results

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A `find` of 150 small documents had no answer in 20 s, whatever its `maxTimeMS`.

**Cause.** Every `getMore` queued for a thread of the long reads, and its cursor's time began only once it had one.

**Fix.** A `getMore` begins in its own pool, and takes a turn among long reads only once it proves long. Its time counts from its arrival. Listings
have a pool too. See [the design](../design/long-turns.md).

**Test.** `test_cheap_batches_and_listings_pass_long_reads` and `test_a_costly_batch_waits_for_its_turn_within_its_time_limit`.

**Cost.** A long `getMore` holds a thread while it waits, and two while it runs. While long reads fill their pool, batches end at 1,000 documents or
256 KiB.
