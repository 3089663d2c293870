# KB1628: `check` passed what a MongoDB target cannot make or use

A model-run test of the fix for KB1277 found it. **How it showed.** `run` exited at a collection named `app.system.logs`, or at a capped or time series namesake in the target. It took over a clustered one, with its expiry.

**Cause.** Names were judged by Underway's rules alone, and any empty collection could be taken over.

**Fix.** Each of these is an obstacle.

**Test.** `test_check_names_what_a_mongodb_target_cannot_make_or_use` in `mirrors/test_one_collections_trouble.py`.
