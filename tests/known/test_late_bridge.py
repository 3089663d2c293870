"""What is left of the bug of a leader whose only majority needs a slow disk."""

import contextlib
import time

import pymongo
from cut_tools import cut_off, fault, make_late, start
from known_bugs import known_bug
from pymongo.errors import PyMongoError


@known_bug("KB374", "a slow leader stays if the only member that reaches both sides is late")
def test_a_slow_leader_hands_over_through_a_member_that_is_late_with_an_index(make_set):
    members = start(make_set(3, start=False))
    late = make_late(members)
    leader = members.leader()
    cut_off(leader, [member for member in members.members if member not in (leader, late)])
    fault(leader, "slow")
    until = time.monotonic() + 8
    while time.monotonic() < until:
        with contextlib.suppress(PyMongoError), pymongo.timeout(3):
            members.client.shop.invoices.insert_one({})
    # An election by chance does not count.
    assert f"majority is slow and {late.address} " in leader.log()
