# KB512: two rules passed the lead back and forth

**Found by** an independent, model-run check of the fix for KB374.

**How it showed.** One of three members had a slow disk and was late with an index, and the link between the other two was cut. The leader changed
10 times in a minute, and 9% of inserts failed. Release 0.5.0 kept its leader.

**Cause.** The rule for a slow majority chose the late member. The rule for a late leader made it hand over, to a member whose majority was slow again.

**Fix.** The job engine names the members that would hand over for lack of an index, and the first rule leaves them out. The same run then had no
change of leader and no failure.

**Test.** `test_but_not_to_a_member_that_is_late_with_an_index`.

**Cost.** If only a late member reaches both sides, writes go at the slow disk's pace until it has the index.
