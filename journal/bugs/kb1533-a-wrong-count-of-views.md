# KB1533: after a MongoDB with logins was killed, no mirror ran

A model-run check of the later fixes for 0.6.1 found it. The mirror said that the set had views which it did not list, and it had none.

**Cause.** The fix of KB1450 trusted the count of `system.views`, which an unclean stop leaves wrong.

**Fix.** The mirror reads the stored views with `$listCatalog`, which `root` may run. That also ends [KB1268](kb1268-a-refused-drop-lost-views.md) under logins. `validate` gave a true count too, but
no definitions. The stage reads MongoDB's whole catalog, once for each listing.

**Test.** `test_a_count_of_views_that_a_kill_left_wrong_stops_no_mirror` in `tests/e2e/mirrors/test_mirrored_users.py`.
