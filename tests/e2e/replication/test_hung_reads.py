"""A leader whose disk answers no reads, while nothing waits to be committed."""

import os

import pymongo
from replica_tools import FaultyDisk


def test_the_leader_hands_over_and_lets_its_clients_go(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start()
    cold = members.client.test.cold
    cold.insert_many({"_id": i, "n": 0, "pad": os.urandom(1000)} for i in range(1000))
    members.wait_until_caught_up()
    for member in members.members:
        member.stop()  # The documents are then in tables, and in no cache of the member's.
    members.start()

    leader = members.leader()
    disks[leader].fail("slow", "store")
    try:
        with pymongo.timeout(60):
            assert cold.update_one({"_id": 500}, {"$inc": {"n": 1}}).modified_count == 1
        assert members.leader() != leader
    finally:
        disks[leader].heal()
    members.wait_until_healthy()
    assert cold.find_one({"_id": 500})["n"] == 1


def test_a_large_read_of_a_slow_disk_does_not_hang(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start()
    large = {"_id": 1, "pad": os.urandom(12_000_000)}
    members.client.test.cold.insert_one(large)
    members.wait_until_caught_up()
    for member in members.members:
        member.stop()
    members.start()

    for disk in disks.values():
        disk.fail("drip", "store")
    assert members.new_client().test.cold.find_one({"_id": 1}) == large
    assert not any("disk hangs" in member.log() for member in members.members)
