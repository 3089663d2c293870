# KB1261: a second move carried the stale copy of a firm

**Found by** an independent, model-run check of release 0.6.0.

After firm 42 had left, a move of its region passed, and both targets took writes to its invoice. Any two different equalities counted as disjoint.

**Fix.** Equalities on different fields now always overlap, since a later document may match both. For one field, the mirror looks for a document whose array
names both firms. It does so before the pause, and within it only for a block that is new. The cost is that all moves of one database must use one field.

**Test.** `test_a_second_move_does_not_carry_a_firm_that_has_left` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
