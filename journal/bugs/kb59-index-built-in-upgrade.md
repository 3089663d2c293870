# KB59: an index built during an upgrade from 0.3.1 lacked a document on the old member

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The upgraded members committed an index over a document with over 100,000 mostly equal values. The 0.3.1 member left
that document out, called the index ready, and still answered from it after its own upgrade.

**Cause.** Writes of such documents waited for set version 4, and builds did not. The old member's objection came after the commit.

**Fix.** A build records that it met such a document, and below set version 4 the member objects, which aborts it. A store that already
has such an index is repaired at its next start, as in KB58. Members of 0.4.0 and 0.4.1 still raise no objection, so a 0.3.1 member beside a
majority of those is wrong until it is upgraded.

**Test.** `ACommittedIndexIsNotUsedUntilItIsBuiltAgain` and `ABuildRemembersSuchADocumentForAsLongAsItRuns` in
`tests/unit/job/old_keys_test.cc`.

**Cost.** One more flag to test for each document that a scan reads whole, a flush for each round that meets such a document, and a new
kind of job record, which earlier releases discard.
