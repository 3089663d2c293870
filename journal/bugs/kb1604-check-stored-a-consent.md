# KB1604: `check --accept unknown-block` stored its consent

A model-run reading of the fixes for 0.6.1 left it as a lead. **How it showed.** After such a `check`, a way back passed without the flag.

**Cause.** The plan recorded the hold that the operator had vouched for, whichever command asked for the plan.

**Fix.** `check` keeps such a hold in memory only.

**Test.** The test of a short oplog in `mirrors/test_giving_up.py` now runs that `check` first, and still expects the refusal.
