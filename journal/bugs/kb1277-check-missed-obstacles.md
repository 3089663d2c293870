# KB1277: `check` missed four obstacles

An independent, model-run check of 0.6.0 found it. They were databases that differ only in case, twin indexes with two spellings of one filter, over 1,000
users, and a malformed document.

**Cause.** `check` tried each definition alone, and counted nothing.

**Fix.** It tries a collection's indexes together, counts the users, and compares the databases' names. Partial filters are compared by meaning, so such twins
now arrive. Taking any two filters for possible twins failed at the finish, since Underway gives the second index the first one's spelling. `check` reads no
documents, but `run` now names the collection. It counts collections too. Trying the indexes together already met the limit on partial conditions, as `test_check_counts_collections_and_partial_conditions` shows.

**Test.** `test_check_names_databases_that_mongodb_takes_for_one`, `test_a_unique_index_may_get_a_twin` and `test_run_names_the_collection_that_it_cannot_read`
in `tests/e2e/mirrors/test_one_collections_trouble.py`.
