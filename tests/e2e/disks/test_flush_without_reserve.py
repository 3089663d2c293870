"""A flush that finds no room, on a file system where freeing the reserve makes none."""

import os
import signal

import pytest
from harness import wait_until
from replica_tools import FaultyDisk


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
