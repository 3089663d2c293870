# KB1960: in a mixed set, dates stalled or followed another member's fast clock

**Found by** a model-run check of [the rounds of the clocks](../design/clock-rounds.md). No release has it.

**How it showed.** Two members of three were upgraded. When one of them hung, each date waited 3 s. When one had a fast clock, the other's dates were late, though all three ran.

**Cause.** The member of 0.6.1 cannot answer, so the two were a bare majority.

**Fix.** Before set version 9 a round gives up after 1 s, and the member's guess decides between answers that disagree.

**Test.** `test_a_fast_or_hung_member_of_a_bare_upgraded_majority_moves_no_date`.
