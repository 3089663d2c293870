# KB125: a member with `log/` or `store/` on another file system exited at each start once it needed a copy

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The member fetched its copy, failed to switch to it, and failed again at each start.

**Cause.** The switch renamed `log/`, and moved files from the member's directory into `store/`. Neither works across mounts. The same
held for giving a copy or a backup, which are hard links, and for setting a damaged log or store aside. A new member and `restore` refused
the empty mount points.

**Fix.** When `store/` is a mount or a link, `incoming/`, `install/`, `outgoing/` and `damaged/` lie inside it, so tables are still linked and
renamed. A damaged store is set aside entry by entry, its marker before its tables. When either is apart, the log's files are copied and
`log/` stays in place. A crash repeats that copy, since its source is consumed last. A copy whose log would not fit is dropped before
anything is switched. An `install/` that lies in the old place is taken over.

A first version accepted any empty folder of a member's names, which `test_peers.py` forbids, and would have served half of a restore
beside a blank `log/`.

**Tests.** `test_mounts.py`, with links to another file system.

**Cost.** On such a member, installing a copy writes the old and the new log once more, and needs room for the old one beside the store.
