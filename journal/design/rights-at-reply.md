# Rights are checked at the reply

Each kind of wait had to check its user again, and several did not, above all for errors (KB1356, KB1357 and KB1360). Only the last option below was built.

| Option | Verdict |
|---|---|
| Give every request the snapshot at which it was authorized | Streams and builds must read later data |
| Check the rights that a request required | Listings only ask what is allowed, and require nothing |
| Replace every late reply by error 13 | A write that took effect would seem refused, and so would a user's drop of itself |
| Note each right that a request asked about and found, and check those in `Call::Finish` | Chosen |

A request that changes nothing gets error 13, and a periodic task interrupts it. A cursor whose batch is withheld is closed, so that it cannot go on with a gap.
A change is judged when it is logged. So its reply keeps its counts, and the code of any error that leaves the outcome open. It loses the texts and details of
its errors. Its wait is not interrupted, since that would turn a known outcome into an unknown one.
