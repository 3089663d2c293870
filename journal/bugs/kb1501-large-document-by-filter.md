# KB1501: `deleteMany` of one large document was refused on a full disk

**Found by** a model-run tester of this release's fixes.

**How it showed.** By `_id` the same delete passed.

**Cause.** A selection's footprint gave neither its number of documents nor its index entries.

**Fix.** It gives both.

**Test.** `test_one_large_document_with_images_can_be_deleted_from_a_full_disk`.
