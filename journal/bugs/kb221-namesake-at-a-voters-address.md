# KB221: drivers wrote to, and read from, another set at a dead voter's address

**Found by** an independent, model-run check of the core.

**How it showed.** A set of the same name came to run at a dead voter's address. A running PyMongo client followed it: 100 of 100 inserts
were acknowledged there, and 59 of 100 follower reads returned the other set's document.

**Cause.** Drivers know a set only by its name, and nothing in a request tied it to one. `hello` also went on listing the address.

**Fix.** Leaving the address out of `hosts` is not enough: the driver may meet the other set first, and then takes its `hosts` for good. So the
`signature` of `$clusterTime`, which drivers pass on unread, now holds hashes of the set's id and of its voters' addresses. A member refuses a
request that another set signed, with 93, unless its own set runs at a majority of those addresses, as a restored one does (KB17). Monitors and
handshakes get no `$clusterTime`, which could replace the signature. A member also answers the gossip of another set, which then leaves the
address out of `hosts`.

**Test.** `test_a_driver_neither_writes_to_nor_reads_from_the_other_set`.

**Cost.** Every request has its signature compared. A driver that has followed the other set gets errors until it is restarted, and so does
one whose set was restored at only a minority of its addresses. A client that has had no answer from its own set holds no signature, so it
is protected only by `hosts`.
