# KB1400: a unique index was safe only on members that could not lead

**Found by** a model-run tester of release 0.6.0.

**How it showed.** Of three members one had priority 0, and another was down during a unique build. It returned and showed as healthy. When the leader
was killed, it led, and no insert succeeded while it built the index.

**Cause.** Only a member with its own copy of a unique index could take inserts, and the holders that were left could not lead.

**First fix, undone.** Each rule counted only the holders that may lead. A returning member copied a store, enforcement waited for a slow member, and
a needed holder kept its priority. That let a slow minority delay a build, and still failed if the leader died before the late member had returned.

**Fix.** A leader that lacks the index [asks a member that has it](../design/borrowed-indexes.md). Every voter with the index is a holder again.

**Tests.** `test_holders_and_priorities.py`. It replaces the first fix's tests, and the expected failure for the case that was left.

**Cost.** While it borrows, each statement that adds a unique key takes a round trip more. A member of 0.6.0 cannot lend.
