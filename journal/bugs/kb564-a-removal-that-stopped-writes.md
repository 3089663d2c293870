# KB564: a removal left a set that took no inserts

**Found by** an independent, model-run check of the core.

**How it showed.** One of three members was nearly full, or had a long backlog to apply. `member remove` of another exited 0, and no insert passed in the next 6 s.

**Cause.** A member counted as remaining if it synced a new entry. Both kinds do, and yet a majority that needs them refuses writes.

**Fix.** A member does not count if it is over 64 MiB behind, and behind the majority. A removal that would make the set full is refused too.

**Tests.** `Membership.AMemberWithABacklogDoesNotCountAsRemaining` and `Removal.OneThatWouldLeaveTooFewMembersWithRoomIsRefused`.

**Cost.** Such a removal must wait until the member has caught up, or has room.
