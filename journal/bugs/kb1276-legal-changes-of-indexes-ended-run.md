# KB1276: two legal changes of indexes made `run` exit

An independent, model-run check of 0.6.0 found it. One was a plain index beside a unique one of the same key. The other was a document that a dropped index
refused, while the target built another collection's index.

**Cause.** The relaxed copy of the unique index already was that plain index. And stale indexes were dropped only after a round that succeeded, and after other
builds.

**Fix.** A relaxed copy is dropped once it has a twin, and is built as unique at the finish. A collection whose work fails has its stale indexes dropped at
once.

**Test.** `test_a_unique_index_may_get_a_twin` and `test_a_dropped_index_refuses_no_document_during_anothers_build` in
`tests/e2e/mirrors/test_one_collections_trouble.py`.

The original script passed as it was. Once a mirror needed consent to block other databases, its set-up got `--accept blocking-others`, and it passed again.
