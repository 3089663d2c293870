"""Writes during a turn in place fit neither on its disk nor in the other members' logs."""

from known_bugs import known_bug
from migrations.test_full_turn import replace_all_during_a_turn


@known_bug("KB826", "the buffer of a turn fills the disk, if the others keep little log")
def test_a_turn_ends_though_the_others_keep_little_log(make_set):
    members = make_set(3, flags=["--cache-mb", 64, "--log-retention-mb", 100], start=False)
    # Nothing holds apply back here, so the filler stands for the earlier writes of a long turn.
    replace_all_during_a_turn(members, free_mib=10, times=2, patience=20)
