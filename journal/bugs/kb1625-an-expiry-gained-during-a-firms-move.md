# KB1625: a TTL index that the source gained during a firm's move deleted other firms' documents

A model-run test of the fix for KB1590 found it. **How it showed.** The target's collection was empty when `run` began, and another firm then wrote there. The move built the source's new TTL index, and that firm lost all of its documents.
An expiry that `collMod` added was missed, and `finish` passed.

**Cause.** Only `check` compared the expiry. `run` decided once whether a collection was shared.

**Fix.** A different expiry now always stops the move. It builds a TTL index only in a collection that it made itself, and only while no other firm has a document there. So that other firms may still write at once, such a collection gets its
TTL indexes before its documents. The move saves each name before it creates it, so a restart still knows what it made.

**Test.** `test_an_expiry_that_the_source_gains_during_a_move_stops_it` and `test_a_collection_that_a_move_makes_has_its_expiry_before_its_documents` in `mirrors/test_firm_definitions.py`.
