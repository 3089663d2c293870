# KB1980: requests read the disk far more often after a migration's switch

**Open.** At full size the leader's reads of the disk went from 6,000 a second to 17,500, and its write p99 to 4 s. The kernel's cache held only the old copy.

A member now rehearses the lookups of its cached documents first. On one small member that took the peak from 5.6 times the normal reads to 4.0, in one run each. [The design note](../design/migration-at-full-size.md#the-switch) has more.
The next step is to rehearse a sample of live requests for as long as they miss. There is no test.
