"""A flush or a start that finds no room, on a file system where freeing the reserve makes none."""

import os
import signal

import pytest
from harness import wait_until
from replica_tools import FaultyDisk

AGAIN = "starting again until the disk has room"


@pytest.fixture
def stuck(make_set):
    """A follower whose flush has found no room, and its disk."""
    members = make_set(3, ["--cache-mb", 16], start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    scans = members.start().client.shop.scans
    follower = members.followers()[0]
    disks[follower].fail("full", "store")
    for _ in range(12):
        scans.insert_one({"pdf": os.urandom(500_000)})

    def reports_no_room():
        lines = follower.log().splitlines()
        return any("No space left" in line and "RocksDB" not in line for line in lines)

    wait_until(reports_no_room, "the flush to find no room")
    return follower, disks[follower]


def test_a_member_waits_for_room_to_flush(stuck):
    follower, disk = stuck
    disk.heal()
    assert "the store takes no more changes" not in follower.log()
    follower.set.wait_until_caught_up()
    follower.restart()
    follower.set.wait_until_caught_up()
    assert follower.client.shop.command("validate", "scans")["nrecords"] == 12


def test_a_member_that_waits_for_room_to_flush_can_be_stopped(stuck):
    follower, disk = stuck
    follower.process.send_signal(signal.SIGTERM)
    follower.wait_for_exit()
    disk.heal()
    follower.start()
    follower.set.wait_until_caught_up()


@pytest.fixture
def starting(make_set):
    """A lone member that has twice found no room to open its store, and its disk."""
    members = make_set(1)
    [member] = members.members
    members.client.shop.c.insert_one({"_id": 1})
    member.stop()
    disk = FaultyDisk(member)
    disk.fail("full", "store")
    member.start(wait=False)
    wait_until(lambda: member.log().count(AGAIN) > 1 or not member.running, "a second try")
    assert member.running
    return member, disk


def test_a_member_waits_for_room_to_open_its_store(starting):
    member, disk = starting
    disk.heal()
    assert wait_until(member.client.shop.c.find_one) == {"_id": 1}


def test_a_member_that_waits_for_room_to_open_can_be_stopped(starting):
    member, _ = starting
    member.process.send_signal(signal.SIGTERM)
    assert member.wait_for_exit() == 0


def test_a_member_starts_again_after_a_writeback_that_found_no_room(make_set):
    members = make_set(1, flags=["--cache-mb", 64], start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    scans = members.start().client.shop.scans
    disk.fail("thin", "store")
    written = []
    while disk.rule.exists():
        scan = {"_id": len(written), "pdf": os.urandom(500_000)}
        wait_until(lambda s=scan: scans.replace_one({"_id": s["_id"]}, s, upsert=True), "a write")
        written.append(scan)
    wait_until(lambda: AGAIN in member.log(), "the flush to fail")
    wait_until(lambda: member.log().count("serves set") == 2, "the next start")
    assert wait_until(lambda: list(scans.find(sort=["_id"]))) == written
    assert member.client.shop.command("validate", "scans")["valid"]
