# KB1530: a replaced `run`'s late `drop` deleted a live collection of MongoDB

A model-run check of the later fixes for 0.6.1 found it. The network held the drop of a copy, another `run` finished, and the drop then took all 101 invoices.

**Cause.** The request named the collection only by its name.

**Fix.** Each change of a collection now carries its UUID, so MongoDB refuses it for a later collection of that name. See [late requests](../design/late-requests-to-mongodb.md).
A drop now begins with a rename, so the tester's script was changed to hold that request.

**Test.** `test_a_replaced_runs_drop_spares_the_next_copy` in `tests/e2e/mirrors/test_late_requests.py`.
