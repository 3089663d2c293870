# KB1677: a way back gave `root` to a user of the blocked MongoDB

A model-run test of the fix for [KB1194](kb1194-users-who-pass-mongodbs-block.md) found it. **How it showed.** The way back ran under another login, and the first login's password was changed in the new set.
Both sets then took that login's writes.

**Cause.** The way back wrote each changed user with the roles of its copy, and so with `root`.

**Fix.** While its block stands, it writes the stand-in for `root`, also for a user that is new or has gained the role. The lift gives all of them `root`. A user that has `root` in MongoDB already keeps it, but for the way back's own login.
That one still had `root` if the move out had used another login or release 0.6.0, so `run` now makes the exchange as it starts.

**Test.** `test_a_way_back_gives_nobody_root_until_it_has_finished` in `mirrors/test_shared_login.py`.
