"""A leader that is cut off from some members, so that its only majority needs a slow one."""

import os
import shutil
import time

import pymongo
import pytest
from cut_tools import cut_off, fault, make_late, start
from harness import wait_until
from replica_tools import SHORT_RETENTION, await_log, outrun_retention, status


def await_quick_writes(members):
    """Ten in a row, in the time that four slow syncs take."""

    def quick():
        began = time.monotonic()
        for _ in range(10):
            with pymongo.timeout(3):
                members.client.shop.invoices.insert_one({})
        return time.monotonic() - began < 3.2

    wait_until(quick, "writes that wait for no slow disk")


@pytest.mark.timed
def test_a_leader_reaches_the_members_that_it_is_cut_off_from_through_another(make_set):
    members = start(make_set(5, start=False))
    leader = members.leader()
    term = status(leader)["term"]
    slow, _, *far = members.followers()
    cut_off(leader, far)
    fault(slow, "slow")
    began = time.monotonic()
    await_quick_writes(members)
    assert time.monotonic() - began < 10
    members.new_client(w=4).shop.scans.insert_one({"image": os.urandom(4 << 20)})
    for member in far:
        member.wait_until_serving()
        assert member.client.shop.scans.count_documents({}) == 1
        await_log(leader, f"the link with {member.address} is down")  # With its next report.

    for member in members.members:
        shutil.rmtree(member.env["FAULTS"], ignore_errors=True)
    await_log(leader, "go directly again", count=2)
    members.new_client(w=5).shop.invoices.insert_one({})
    assert status(leader)["term"] == term


@pytest.mark.timed
def test_a_large_write_over_a_narrow_bridge_keeps_the_leader(make_set):
    """KB1351"""
    members = start(make_set(5, start=False))
    leader = members.leader()
    bridge, spare, *far = members.followers()
    fault(leader, "narrow")
    bridge.restart()
    members.wait_until_healthy()
    cut_off(leader, far)
    for member in far:
        await_log(leader, f"the link with {member.address} is down")
        member.wait_until_serving()
    members.new_client(w=5).shop.scans.insert_one({})
    term = status(leader)["term"]
    spare.kill()  # Every majority now needs a member behind the bridge.
    leader.new_client(retryWrites=False).shop.scans.insert_one({"image": os.urandom(1 << 20)})
    assert status(leader)["term"] == term


@pytest.mark.parametrize("slow", ["leader", "bridge"])
def test_the_bridge_may_be_late_with_an_index(make_set, slow):
    members = start(make_set(3, start=False))
    late = make_late(members)
    leader = members.leader()
    cut_off(leader, [member for member in members.members if member not in (leader, late)])
    fault(leader if slow == "leader" else late, "slow")
    await_quick_writes(members)


def test_writes_do_not_wait_for_a_copy_that_a_bridge_makes_needless(make_set):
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
