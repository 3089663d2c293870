# KB1600: after a move by 0.6.0, a way back keeps a view that has been dropped

A model-run test of the mirror found it.

**How it showed.** Release 0.6.0 moved a database from MongoDB. The upgraded set dropped a view, and the way back passed with that view still in MongoDB.

**Cause.** That release saved no names, so the way back claims only those that the source still has.

**Fix.** A way back with no saved names takes every view in its scope for part of the old copy. The move took them all, and the old set has refused writes since.

**Test.** `test_a_way_back_drops_a_view_that_the_old_release_moved`, in `mirrors/test_mirrors_of_0_6_0.py`.
