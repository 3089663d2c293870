"""All machines are frozen, and the leader's wall clock is the last to be put right."""

import time

from known_bugs import known_bug
from replica_tools import shift_clock
from replication.test_clocks import DAY, date_of_a_write_at_waking


@known_bug("KB1844", "nothing tells the leader of the freeze until it hears the others")
def test_the_first_write_has_no_date_from_before_the_freeze(make_set):
    members = make_set(3, start=False)
    for member in members.members:
        shift_clock(member, 0)
    members.start().client.shop.drafts.insert_one({})
    for days in range(1, 11):  # On a busy machine the write can come after their messages.
        leader, followers = members.leader(), members.followers()
        for member in members.members:
            member.pause()
        for member in followers:
            shift_clock(member, days * DAY)
        saved = date_of_a_write_at_waking(members, leader, followers)
        assert abs(saved - time.time() - days * DAY) < DAY / 24
        shift_clock(leader, days * DAY)
