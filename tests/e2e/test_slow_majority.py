"""A leader that is cut off from some members, so that its only majority needs a slow disk."""

from pathlib import Path

import pymongo
from harness import wait_until
from replica_tools import preload


def fault(member, name):
    path = Path(member.env["FAULTS"], str(name))
    path.parent.mkdir(exist_ok=True)
    path.touch()


def test_a_leader_whose_only_majority_is_slow_hands_over(make_set):
    members = make_set(5, start=False)
    for member in members.members:
        preload(member, "slow_majority")
        member.env["FAULTS"] = f"{member.dir}-faults"
    members.start()
    leader = members.leader()
    slow, _, *far = (member for member in members.members if member is not leader)
    for member in far:
        fault(leader, member.port)
        fault(member, leader.port)
        member.restart()  # That ends the connections which it has.
    fault(slow, "slow")

    def another_takes_writes():
        with pymongo.timeout(10):
            members.client.shop.invoices.insert_one({})
        return members.leader() is not leader

    wait_until(another_takes_writes, "another leader to take writes")
