# KB1917: `mirror check` missed a unique index that only the target had

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `check` passed a firm's move, and `run` then died of a duplicate key.

**Fix.** Such an index is an obstacle, whatever the documents hold today: the new set would refuse writes that the old one took. `status` still exits with 0 for a mirror whose `run` has stopped, and says so.

**Test.** `test_check_finds_what_a_shared_collection_lacks_or_has` in `test_firm_moves.py`.
