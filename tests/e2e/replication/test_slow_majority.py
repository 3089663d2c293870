"""A leader that is cut off from some members, so that its only majority needs a slow one."""

import contextlib
import os
import shutil
import time

import pymongo
from cut_tools import cut_off, fault, make_late, start
from harness import wait_until
from pymongo.errors import PyMongoError
from replica_tools import SHORT_RETENTION, await_log, outrun_retention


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
    late = make_late(members)
    leader = members.leader()
    cut_off(leader, [member for member in members.members if member not in (leader, late)])
    fault(late, "slow")
    until = time.monotonic() + 10
    while time.monotonic() < until:
        wait_until(lambda: shop.invoices.insert_one({}), "a write")
    assert f"majority is slow and {late.address} " not in leader.log()


def test_writes_do_not_wait_for_a_copy_that_another_leader_would_not_need(make_set):
    flags = [*SHORT_RETENTION, "--copy-rate-mb", "1"]
    members = start(make_set(5, flags=flags, start=False))
    scans = members.client.shop.scans
    wait_until(lambda: scans.insert_many({"b": os.urandom(1 << 16)} for _ in range(64)))
    members.wait_until_caught_up()
    dead, copier, *_ = members.followers()
    dead.kill()
    copier.kill()
    outrun_retention(members)
    copier.start(wait=False)
    await_log(copier, "copying the store")
    fault(copier, "hung")
    leader = members.leader()
    cut_off(leader, [next(each for each in members.running() if each not in (leader, copier))])

    def write():
        with pymongo.timeout(10):
            return scans.insert_one({})

    wait_until(write, "a write")
