# KB1758: a new view could differ in collation from the views that read it

**Found by** a model-run tester of clients and connectors.

**How it showed.** A view was dropped, and made again with a collation, while a second view was defined on it. A restore of the set's dump then failed, and so did a mirror.

**Cause.** A new view was checked against what it reads, but not against the views that read it.

**Fix.** It gets error 167, as on MongoDB. A pair that an earlier release accepted stays, and its upper view fails at each read until one of the two is made again.

**Test.** `test_a_new_view_needs_the_collation_of_those_that_read_it`.

**KB1821.** A model-run tester found that this check ran first, so a name that was taken gave error 167 in place of 48. It now runs last, and the same test shows that.

**KB1825 is open.** A set that already has such a pair can now be neither mirrored nor restored from a dump, until the upper view is dropped. Before, that depended on the order of the two creates.
The errors name the view, and it cannot be read anyway, so the fix stays. To accept both orders would differ from MongoDB, and was not tried. The changelog has the step, and `tests/known/test_old_view_pairs.py` shows it.
