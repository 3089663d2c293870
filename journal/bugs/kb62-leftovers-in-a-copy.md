# KB62: a member that went back to 0.3.1 kept the index entries of a deleted document

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A document with over 64 MiB of entries was deleted, and within seconds a 0.3.1 member copied an upgraded one. It then
counted the deleted document.

**Cause.** Since 0.4 such entries are hidden by a record and removed gradually. 0.3.1 does not know that record.

**Fix.** Below set version 4, a member removes those entries before it makes a copy. If another such document is deleted meanwhile, it
gives the copy up, and the receiver asks again. A store that was harmed still has the record, so its upgrade hides and removes the entries.

**Test.** `StayOutOfACopyForAReleaseThatDoesNotKnowThem` in `tests/unit/apply/leftovers_test.cc`.

**Cost.** While a 0.3.1 member is in the set, a copy or backup waits for the removal.
