# KB10: a write that default PyMongo sent to a frozen leader waits 20 to 30 s

**Found by** the project's own measurements. An independent, model-run check got 26.5 s, and 26.6 s from MongoDB 7.0. **It stays open** for a
URI without options.

**Why no server can shorten it.** The frozen machine sends nothing, so only the driver can end the wait, and only the other members can
tell it anything. By that check's reading of PyMongo 4.18, it interrupts a connection in use only when that same server's monitor times
out, `connectTimeoutMS` plus `heartbeatFrequencyMS` after its last message. A newer `electionId` only marks the old leader unknown. Leaving
it out of `hosts` closes its monitor, and so removes the one time-out that there is.

**What was done.** The URIs that `underway dev` and `underway demo` print, and the manual's examples for drivers, have
`heartbeatFrequencyMS=1000&connectTimeoutMS=2000`, with which the write is retried after 3 s. The command line accepts such a URI.

**Tests.** `test_dev_prints_its_uri_and_stops_on_a_signal`. The open part is an expected failure in `tests/known/test_consensus.py`.

**Cost.** A driver with those options gives up on a connection that takes over 2 s to open.
