"""Open bugs of consensus and failover."""

import contextlib
import shutil
import time

import pymongo
from harness import wait_until
from job_tools import make_leader
from known_bugs import known_bug
from pymongo.errors import PyMongoError
from replica_tools import reconfigure


@known_bug("KB2", "members that a forced set left out take writes as the old set")
def test_members_that_were_left_out_acknowledge_nothing(make_set):
    members = make_set(3)
    survivor = members.followers()[0]
    left_out = [member for member in members.members if member is not survivor]
    for member in left_out:
        member.kill()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    survivor.kill()
    for member in left_out:
        member.start()
    acknowledged = False
    with contextlib.suppress(PyMongoError), pymongo.timeout(60):
        acknowledged = members.new_client().shop.invoices.insert_one({}).acknowledged
    assert not acknowledged


@known_bug(
    "KB10", "with default options, a write that was sent to a frozen leader waits 20 to 30 s"
)
def test_a_write_to_a_frozen_leader_moves_on_within_five_seconds(make_set):
    members = make_set(3)
    invoices = members.new_client(heartbeatFrequencyMS=10_000).shop.invoices
    invoices.insert_one({})
    leader = members.leader()
    leader.pause()
    began = time.monotonic()
    with contextlib.suppress(PyMongoError), pymongo.timeout(6):
        invoices.insert_one({})
    waited = time.monotonic() - began
    leader.resume()
    assert waited < 5


@known_bug("KB746", "a disk of an undone history wins the election after every member reboots")
def test_a_disk_of_an_undone_history_brings_nothing_back(make_set, tmp_path):
    members = make_set(3)
    first = members.members[0]

    def reboot(disks):
        """Each of `disks` is a pair of directories, and the first replaces the second."""
        members.kill_all()
        for member in members.members:
            member.clear_mark()
        for source, target in disks:
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        members.start()

    old = [(member.dir, tmp_path / f"old-{member.port}") for member in members.members]
    reboot(old)
    members.new_client().shop.notes.insert_one({"_id": "undone"})
    for member in members.members * 3:  # For a later term than the other history reaches.
        make_leader(members, member)
    reboot([(first.dir, tmp_path / "newer"), *((saved, own) for own, saved in old)])
    members.new_client().shop.notes.insert_one({"_id": "kept"})
    reboot([(tmp_path / "newer", first.dir)])
    assert members.new_client().shop.notes.distinct("_id") == ["kept"]
