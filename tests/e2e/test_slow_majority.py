"""A leader that is cut off from some members, so that its only majority needs a slow disk."""

import contextlib
import shutil
import time
from pathlib import Path

import pymongo
from harness import wait_until
from pymongo.errors import PyMongoError
from replica_tools import preload


def fault(member, name):
    path = Path(member.env["FAULTS"], str(name))
    path.parent.mkdir(exist_ok=True)
    path.touch()


def start(members):
    for member in members.members:
        preload(member, "slow_majority")
        member.env["FAULTS"] = f"{member.dir}-faults"
    return members.start()


def cut_off(leader, far):
    for member in far:
        fault(leader, member.port)
        fault(member, leader.port)
        member.restart()  # That ends the connections which it has.


def test_a_leader_whose_only_majority_is_slow_hands_over(make_set):
    members = start(make_set(5, start=False))

    def hands_over_in_ten_seconds():
        """False also if an election by chance came first."""
        for member in members.members:
            shutil.rmtree(member.env["FAULTS"], ignore_errors=True)
        members.wait_until_caught_up()
        leader = members.leader()
        logged = len(leader.log())
        slow, _, *far = (member for member in members.members if member is not leader)
        cut_off(leader, far)
        fault(slow, "slow")
        until = time.monotonic() + 10
        while leader.role() == "leader" and time.monotonic() < until:
            with contextlib.suppress(PyMongoError), pymongo.timeout(3):
                members.client.shop.invoices.insert_one({})
        return members.leader() is not leader and "its majority is slow" in leader.log()[logged:]

    wait_until(hands_over_in_ten_seconds)
    wait_until(lambda: members.client.shop.invoices.insert_one({}), "a write")


def test_but_not_to_a_member_that_is_late_with_an_index(make_set):
    members = start(make_set(3, start=False))
    shop = members.client.shop
    shop.invoices.insert_many({"serial": serial} for serial in range(2000))
    late = members.followers()[0]
    members.wait_until_caught_up()
    late.stop()
    index = {"key": {"serial": 1}, "name": "serial_1"}
    job = shop.command("createIndexes", "invoices", indexes=[index], docsPerSecond=500)["jobId"]
    members.client.admin.command("controlJob", job, action="pause")
    members.start().wait_until_caught_up()
    leader = members.leader()
    cut_off(leader, [member for member in members.members if member not in (leader, late)])
    fault(late, "slow")
    until = time.monotonic() + 10
    while time.monotonic() < until:
        wait_until(lambda: shop.invoices.insert_one({}), "a write")
    assert f"majority is slow and {late.address} " not in leader.log()
