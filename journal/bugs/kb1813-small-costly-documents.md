# KB1813: an update of another field of a small document rebuilt a collated index

**Found by** a tester of the fix of [KB1790](kb1790-runs-sorted-again-and-again.md), which caused it.

**How it showed.** Release 0.6.0 stored a string of 450 unordered marks under a collated index, in a document under 1 KiB. After the upgrade, each update of an unindexed field made every member build the index again. In a transaction the commit always failed as a conflict, and a change of another index's field was refused.

**Cause.** `KeyGenerator::KeepsKeys` did not compare documents under 1 KiB, since their keys were cheap to make. Since KB1790 about 700 bytes can be past the limit, so apply gave the index up.

**Fix.** Under a collation, documents of every size are compared. The leader and apply share that function. A search of the other shortcuts by size on the paths of writes and jobs found none that assumes the same.

**Test.** `test_a_small_document_past_the_limit_can_change_its_other_fields`.

**Cost.** One more pass over a small document for each collated index, which spares making its keys if they stay.
