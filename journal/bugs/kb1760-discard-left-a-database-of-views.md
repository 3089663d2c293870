# KB1760: `abort --discard` left a database of views that release 0.6.0 had copied

A model-run test of upgrades found it. **How it showed.** The command said that the copy was deleted. The next mirror took those views for the target's own, so one that the source had dropped since outlasted its `finish`.

**Cause.** Release 0.6.0 saved no names, so `abort` took a view for the mirror's only if its database had a copied collection.

**Fix.** In an Underway target, every view in the scope of such a mirror is deleted, as that release did. Its block has kept all others out, and the scope leaves out what the target had before.
A MongoDB target has no such block, so there a view in a database with no copied collection may be an application's, and stays.

**Test.** `test_discard_deletes_a_database_of_views_but_not_the_targets_own` in `mirrors/test_mirrors_of_0_6_0.py`.
