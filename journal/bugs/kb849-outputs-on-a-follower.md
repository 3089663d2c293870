# KB849: `$out` and `$merge` fail on a follower

**Found by** PyMongo's own test suite, whose client may pick a follower for these pipelines.

**Cause.** Only the leader writes, and no member passes on a client's request.

**Settled, and not changed.** The refusal is error 10107, comes before any work, and says which read preference to use. Running such a request would be a new feature: a member would have to act for
another's client, with its rights, its time limit and its kills. So `docs/compatibility.md` lists it among the refusals, and `test_where_a_pipeline_may_not_write` keeps it clear.

`test_a_follower_saves_a_result` in `tests/known/test_saved_results.py` still shows the difference from MongoDB.
