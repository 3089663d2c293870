# KB1600: after a move by 0.6.0, a way back keeps a view that has been dropped

A model-run test of the mirror found it. It is open, and no fix was tried.

**How it showed.** Release 0.6.0 moved a database from MongoDB. The upgraded set dropped a view, and the way back passed with that view still in MongoDB.

**Cause.** That release saved no names, so the way back claims only those that the source still has.

**A fix to try.** Under the block of a way back, every view in scope belongs to the old copy.

**Test.** `test_a_way_back_drops_a_view_that_the_old_release_moved`, in `tests/known/test_after_0_6_0.py`.
