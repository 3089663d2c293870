# KB1541: a late `create` left a dropped view in a MongoDB target

A model-run check of the later fixes for 0.6.1 found it. Its connection had broken, and `finish` passed with a view that the source had dropped.

**Cause.** `run` doubted only the requests of earlier processes, and freed the view's name.

**Fix.** Each change is recorded until it is over. No name is freed and no finish passes until then, and all definitions are matched again afterwards. See [late requests](../design/late-requests-to-mongodb.md).

**Test.** `test_no_finish_passes_while_a_change_may_still_arrive` in `tests/e2e/mirrors/test_late_requests.py`.
