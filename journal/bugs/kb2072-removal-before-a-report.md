# KB2072: a member with a unique index could be removed just after its restart

CI found it, on starved cores. The leader refuses to remove a member if that would leave a unique index on no majority. But it took a member that had not yet reported for one that lacks the index, and let it go.
While too few would stay, it now gives any member the usual 5 s to report. `test_a_rule_against_duplicates_never_rests_on_a_minority` showed it in half of its runs under the address sanitizer and load.
