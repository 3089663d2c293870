# KB290: Node.js clients followed a set of the same name that had another key

**Found by** an independent, model-run check of the fix for KB221.

**How it showed.** Another set of the same name, with its own key file, started at a dead follower's address. A running Node.js client moved there
within 10 s, and 163 of its 365 inserts were acknowledged by that set.

**Cause.** Both guards missed. That driver keeps the signed cluster time for each connection, so a new one sends none. And an address was left out of
`hosts` only on another set's gossip, which never arrives when the keys differ.

**Fix.** An address where the key proof fails is left out too, until a member that has the key is heard there.

**Test.** `tests/e2e/test_namesake_with_key.py`.
In `tests/known/`, `test_another_set_at_a_dead_members_address_takes_no_write` shows what remains.

**Cost.** A member that was given the wrong key is not listed either, and lists no others.

## The race

The driver looks again about 0.5 s after a member dies, and the old set needs 0.6 to 1.5 s to notice its successor. So the namesake took most inserts in 8 of 9 runs of a later check.
A member now holds this driver's handshake until the process is 2 s old. Such clients reach a restarted member that much later.

It remains if the driver reaches the address and the old set does not. Nothing in its requests names the set that it has used.

## The same commands

`tests/clients/lookalikes.js` replaces a set under a running client. That client's insert equals one from the new set's own client, apart from the session's id and the cluster time's value.

Ranking a set that was founded empty below older ones, in `electionId`, was weighed and not built. Sets of earlier releases must keep their rank, so it needs a new mark in the founding record.
And it only turns the bug round: an older namesake, which drivers reject today, would then win.
