# KB1400: a unique index was safe only on members that could not lead

**Found by** a model-run tester of release 0.6.0.

**How it showed.** Of three members one had priority 0, and another was down during a unique build. It returned and showed as healthy. When the leader
was killed, it led, and no insert succeeded while it built the index.

**Cause.** The rules that keep each unique index on a majority counted holders that may never lead.

**Fix.** Each rule now counts the holders that may lead. A returning member copies a store before it shows as healthy. Enforcement and `prepareUnique`
wait for a needed member that is in reach and still building. A needed holder keeps its priority, and gets no turn in place.

**Tests.** `test_holders_and_priorities.py` and `AUniqueIndexAwaitsEnoughHoldersThatMayLeadWhileOneIsBuilding`. The rules for `prepareUnique` and for
turns have no test of their own.

**Rejected.** Letting a holder with priority 0 serve as leader, or waiting for a member that is down, would each break a promise.

**Cost.** Beside voters with priority 0, a slow member that may lead can delay a unique build.

**Not covered.** If the leader dies before the late member has caught up, inserts still wait for that member's build.
