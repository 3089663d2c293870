"""A flush that finds no room, on a file system where freeing the reserve makes none."""

import os

from harness import wait_until
from known_bugs import known_bug
from replica_tools import FaultyDisk


@known_bug("KB13", "a member exits if a flush does not fit and the reserve does not help")
def test_a_member_waits_for_room_to_flush(make_set):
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
    disks[follower].heal()
    gave_up = "the store takes no more changes" in follower.log()
    if gave_up:
        follower.wait_for_exit()
    assert not gave_up
    members.wait_until_caught_up()
