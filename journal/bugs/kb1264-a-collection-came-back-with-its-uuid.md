# KB1264: a mirror missed the drop of a collection that came back with its UUID

An independent, model-run check of 0.6.0 found it. After `mongorestore --drop --preserveUUID`, `finish` passed with a document that the source no longer had.

**Cause.** A `drop` event counted only as a change of indexes, and the listing still had the UUID.

**Fix.** A `drop` or a `create` on MongoDB restarts that collection's copy.

**Test.** `test_a_collection_that_returns_with_its_uuid_is_copied_again` in `tests/e2e/mirrors/test_outdated_knowledge.py`.

The original script passed as it was. Once a mirror needed consent to block other databases, its set-up got `--accept blocking-others`, and it passed again.
