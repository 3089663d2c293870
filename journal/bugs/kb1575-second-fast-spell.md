# KB1575: a second fast spell made a restore end in the first

**Found by** a model-run tester of the fix for KB1521. It is a rest of that bug.

**How it showed.** The clock was 20 s ahead, then right, then an hour ahead, and was put right during a stop. A restore to a time in that stop had 1 of 101 documents.

**Cause.** The second jump passed for the end of a wrong setback, which vouches for the earlier showing.

**Fix.** A jump ends a setback only if it is no larger than that setback, within 3 s.

**Test.** `test_a_second_fast_spell_does_not_vouch_for_the_first`.

**Not covered.** The tester once saw a wrong restore into an outage that began 1.3 s after fast clocks were put right. Old readings probably hid that setback, as in what remains of KB1521.
