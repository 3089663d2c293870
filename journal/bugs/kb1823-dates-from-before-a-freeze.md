# KB1823: the first writes after a freeze of all machines had dates from before it

**Found by** a model-run tester of the fix of [KB1761](kb1761-stamps-from-before-a-freeze.md), whose other half it is.

**How it showed.** After a freeze of an hour, a TTL index of 30 minutes deleted up to nine acknowledged writes from the first 0.2 s.

**Cause.** The leader overruled its own right clock by readings from before the freeze.

**Fix.** While only its own clock is known to have leapt, a write waits for later readings. To use the later time instead would let one wrong clock move dates.
The wait ends after 5 s in any case, so that a clock that never stops leaping cannot stop all writes. `$$NOW` in a read can still be early for that moment.

**Cost.** If only the leader's clock is stepped ahead, writes wait for about 0.7 s: half a second, and the next heartbeat.

**Test.** `test_a_write_after_a_freeze_of_all_machines_has_no_date_from_before_it`.

**KB1842.** A model-run tester found a gap. If three of five machines woke 0.6 s after the leader, messages from before the freeze ended the wait, and all the held writes had early dates.
A message now counts from when it was sent, by its sender's clock and the earlier reading of that. `AMessageFromBeforeAFreezeTellsNothingHoweverLateItComes` shows it.
By reading, a gap remains if a majority ran for over half a second after the leader froze, elected nobody, and the leader gets their old messages before any new one.

**KB1843.** The same tester found that a plain pause of all members did this too, with right clocks, and also in release 0.6.0. The followers' last messages waited in the leader's socket, so their clocks seemed
to have fallen by the whole pause. `test_messages_that_waited_out_a_pause_of_all_members_make_no_date_early` shows it.

The first fix made writes wait while such a fall was unconfirmed. Another model-run tester broke it twice. A write that was admitted just before the fall still got an early date (KB1850). And under a fast leader,
one follower's bad link stopped all writes for a second at a time (KB1851). That wait is gone: dates now go by the readings from before a fall, until a later message confirms it.
Only the stamps of the log still need that.

**KB1844, KB1845 and KB1852** were the gaps that remained. [Rounds of the clocks](../design/clock-rounds.md) closed them, and replaced the wait above.
[Another note](kb1900-remembered-clock-readings.md) has them.

**KB1853** was the early `$$NOW` of a read after a plain pause, with right clocks. KB1850's fix mends it.
