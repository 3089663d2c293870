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
