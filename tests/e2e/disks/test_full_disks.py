"""Disks that are nearly full refuse more data, and let the user free space."""

import os

import pytest
from harness import wait_until
from own_disk import refuses_inserts, table_bytes
from pymongo.errors import OperationFailure
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    await_log,
    await_note,
    log_bytes,
    write_padding,
)


def test_a_majority_that_is_short_of_space_takes_only_reads_deletes_and_drops(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    shop = members.start().client.shop
    shop.notes.insert_many({"_id": i} for i in range(3))
    shop.scans.insert_one({})
    first, second = members.followers()
    disks[first].fail("tiny", "")
    await_note(first, "nearly full")
    assert not refuses_inserts(shop.scans)

    disks[second].fail("tiny", "")
    wait_until(lambda: refuses_inserts(shop.scans), "a refusal")
    with pytest.raises(OperationFailure, match="nearly full"):
        shop.notes.update_many({}, {"$set": {"n": 1}})
    with pytest.raises(OperationFailure, match="nearly full"), shop.client.start_session() as s:
        s.with_transaction(lambda s: shop.notes.insert_one({}, session=s))
    shop.notes.delete_one({"_id": 0})
    shop.scans.drop()
    assert list(shop.notes.find()) == [{"_id": 1}, {"_id": 2}]

    disks[second].heal()
    wait_until(lambda: not refuses_inserts(shop.scans), "an insert")


def test_a_log_measures_a_disk_of_its_own(make_set):
    members = make_set(1, start=False)
    (short,) = members.members
    disk = FaultyDisk(short)
    members.start()
    disk.fail("tiny", "log")
    await_note(short, "nearly full")


@pytest.mark.parametrize("count", [1, 300])
def test_deleting_documents_frees_a_full_disk(make_set, count):
    members = make_set(1, start=False)
    (member,) = members.members
    disk = FaultyDisk(member)
    scans = members.start().client.shop.scans
    scans.insert_many({"_id": i, "scan": os.urandom(3_000_000 // count)} for i in range(count))
    kept = {"_id": count, "scan": os.urandom(10_000)}
    scans.insert_one(kept)
    member.stop()
    members.start()
    before = table_bytes(member)
    disk.fail("tiny", "")
    await_note(member, "nearly full")
    scans.delete_many({"_id": {"$lt": count}})
    wait_until(lambda: table_bytes(member) < before / 10, f"{before} bytes to be freed")
    assert list(scans.find()) == [kept]


def test_a_full_log_is_trimmed_once_nobody_needs_it(make_set):
    members = make_set(3, flags=SHORT_RETENTION, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start()
    leader = members.leader()
    full, late = members.followers()
    disks[late].fail("full", "log")
    write_padding(members, 24)
    held = log_bytes(full)
    disks[full].fail("full", "log")
    try:
        leader.client.shop.command("insert", "c", documents=[{}], maxTimeMS=300, check=False)
        await_log(full, "No space left")
        disks[late].heal()
        wait_until(lambda: log_bytes(leader) < held, "the leader to trim")
        wait_until(lambda: log_bytes(full) < held, "the full log to be trimmed")
    finally:
        disks[full].heal()
