# KB1775: a read showed a document that existed only while its user had no right

**Found by** a model-run tester, who saw it once. A model-run fixer then reproduced it.

**How it showed.** An administrator revoked a user's right, inserted a document, deleted it and granted the right again, all during one read of that user. The read gave the document. Under load that happened to 4 snapshot reads
in 1,267 such rounds, and to no plain read or transaction in about 840 rounds each.

**Cause.** A read's user was judged at its arrival, after its snapshot was taken, and before its reply, each time as the user then was. None of these is the time of the snapshot. A snapshot read waits for its pin, so its gap is the widest.

**Fix.** If a read's snapshot is newer than the read's arrival, the user must hold the rights that the read used in that snapshot's own catalog too. An older snapshot is history, which the present right covers, as it does for a change stream.
So this was no way to data that the user could not otherwise read. After the fix, 4,595 rounds showed no document.

Two reads of that run ended with error 11601, not 13: each was interrupted for its lost right, which was back before the reply. A call now remembers why it was interrupted. That gap is too short for a steady test.

**Cost.** Under `--auth`, one more look-up of the user for a read, if an entry was applied between its arrival and its snapshot.

**Test.** `test_a_read_shows_nothing_that_existed_only_while_its_right_was_away` in `tests/e2e/security/test_revoked_requests.py`.
