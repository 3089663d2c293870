# KB89: `index verify` passed members that were still building

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** It passed while every member was building, and passed a member that was late with a replacement.

**Cause.** It knew of a build only as a difference between a member's ready indexes and the leader's.

**Fix.** It asks each member for its unfinished builds before the pin and after the checks, and fails a member that has one on the
collection.

**Test.** `test_verify_fails_while_an_index_or_its_replacement_is_being_built`.

**Cost.** Two more requests to each member for each collection.
