# KB822: a follower spent its whole reserve on new entries

**Found by** an independent, model-run check of the ledger of disk space.

**How it showed.** A follower with 600 MB of data on a disk of 3 GB applied overwrites until its store took 2.8 GB. It then had no room to compact, even when idle.

**Cause.** The set refuses writes only when a majority is short of space. On one short member, the log and flushes rank above compactions, and took their last room.

**Fix.** New entries leave half of what compactions need, up to 512 MiB. Past that, a member applies nothing while it finds tables to compact in pieces.
