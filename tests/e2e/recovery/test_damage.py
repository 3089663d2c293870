"""Damage, and failures that are not damage, never cost the last good data."""

import contextlib
import json
import os
import re
import shutil

import pymongo
import pytest
from harness import underway, wait_until
from job_tools import BY_SERIAL, Invoices, Job, make_leader
from pymongo.errors import OperationFailure, PyMongoError
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    assert_refuses_reads,
    await_log,
    await_note,
    outrun_retention,
    overwrite,
    reconfigure,
    segments,
    status,
)

SCANS = 300


def add_cold_scans(members):
    """A migration writes their tables into a family of their own, where nothing compacts them."""
    shop = members.client.shop
    shop.scans.insert_many({"_id": i, "firm": i, "b": os.urandom(20_000)} for i in range(SCANS))
    job = Job(members, shop.command("migrate", "scans", to=2, clusterBy="firm")["jobId"])
    for member in members.running():
        job.await_phase(member, "done")


def cold_table(member):
    """The largest that is not of the family that the scans have left."""
    sizes = {}
    for path in (member.dir / "store").glob("*/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            contents = path.read_bytes()
            sizes[path] = 0 if b"documents" in contents[-4096:] else len(contents)
    assert max(sizes.values()) > 100_000
    return max(sizes, key=sizes.get)


def rot(member):
    """Damages a block that nothing reads until somebody asks for the scans."""
    member.stop()
    member.start()
    member.wait_until_serving()
    table = cold_table(member)
    overwrite(table, table.stat().st_size // 2)


def count_scans(member):
    return sum(1 for _ in member.client.shop.scans.find())


def donors(member):
    return re.findall(r"installed the store of (\S+)", member.log())


def test_damage_reaches_no_copy_or_backup_and_is_repaired_when_the_set_can_spare_it(
    make_set, tmp_path
):
    members = make_set(3, flags=SHORT_RETENTION)
    rotten, late = members.followers()
    late.kill()
    outrun_retention(members)
    add_cold_scans(members)
    rot(rotten)

    members.leader()
    backup = ["backup", tmp_path / "saved", "--uri", members.uri, "--from", rotten.address]
    refused = underway(*backup, check=False)
    assert refused.returncode == 1 and "is damaged" in refused.stderr
    assert not (tmp_path / "saved" / "manifest").exists()
    await_log(rotten, "Repair waits")
    with pytest.raises(OperationFailure):
        count_scans(rotten)
    members.client.shop.other.insert_one({})  # The majority needs the damaged member.
    assert not (rotten.dir / "damaged").exists()

    late.start()
    await_log(rotten, "the store is damaged")
    for member in members.members:
        assert wait_until(lambda m=member: count_scans(m)) == SCANS
    assert len(donors(late)) == 1 and rotten.address not in donors(late)


def test_a_log_comes_back_if_the_copy_that_replaced_it_does_not_open(make_set):
    members = make_set(3, flags=SHORT_RETENTION)
    invoices = Invoices(members, count=100)
    late = members.followers()[0]
    late.kill()
    outrun_retention(members)
    disk = FaultyDisk(late)
    disk.fail("sync", "install/store")
    late.start(wait=False)
    assert late.wait_for_exit() == 1
    disk.heal()
    (late.dir / "install" / "store" / "CURRENT").unlink()
    members.start()
    invoices.check()
    assert "being installed is damaged" in late.log() and "starts afresh" not in late.log()


def test_copies_and_backups_come_from_a_member_with_every_unique_index(make_set, tmp_path):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)
    invoices = Invoices(members)
    late, other = members.followers()
    invoices.commit_without(late, BY_SERIAL)
    # No member is complete while this runs.
    members.client.shop.slow.insert_many({"n": n} for n in range(3000))
    members.client.shop.command("migrate", "slow", to=2, clusterBy="n", docsPerSecond=1)
    other.kill()
    saved = underway("backup", tmp_path / "saved", "--uri", members.uri, "--json")
    assert json.loads(saved.stdout)["from"] != late.address
    other.wipe()
    members.start()
    assert donors(other) and late.address not in donors(other)


def test_a_start_that_cannot_read_the_log_changes_nothing(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=100)
    (member,) = members.members
    member.kill()
    disk = FaultyDisk(member)
    disk.fail("read", "log")
    member.start(wait=False)
    wait_until(lambda: not member.running or "waiting for an operator" in member.log())
    assert not (member.dir / "damaged").exists() and member.wait_for_exit() == 1
    disk.heal()
    members.start()
    invoices.check()


@pytest.mark.parametrize("loss", ["tail", "directory"])
def test_a_set_of_one_that_is_behind_its_mark_waits_for_an_operator(make_set, loss):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.notes.insert_one({"_id": "first"})
    earlier = segments(member)[-1].read_bytes()
    members.client.shop.notes.insert_one({"_id": "second"})
    member.kill()
    segments(member)[-1].write_bytes(earlier) if loss == "tail" else member.wipe()
    for _ in range(2):  # The mark is gone by the second start.
        member.start()
        wait_until(lambda: member.role() or "waiting for an operator" in member.log())
        assert member.role() is None
        await_note(member, "waiting for an operator")
        member.kill()
    member.start()
    assert_refuses_reads(member)
    reconfigure(member, [member], force=True)
    member.wait_until_serving()
    assert list(member.client.shop.notes.find()) == ([{"_id": "first"}] if loss == "tail" else [])


def test_a_set_of_one_begins_anew_if_it_is_emptied_after_a_clean_stop(make_set):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.notes.insert_one({})
    member.stop()
    member.wipe()
    members.start()
    assert member.client.shop.notes.count_documents({}) == 0


def test_each_log_that_a_force_gave_up_stays(make_set):
    members = make_set(1)
    (member,) = members.members
    names = [os.urandom(12).hex() for _ in range(4)]
    for lost, intact in (names[:2], names[2:]):
        for name in (lost, intact):
            member.client.shop.notes.insert_one({"_id": name})
        member.kill()
        segment = segments(member)[-1]
        overwrite(segment, segment.read_bytes().index(lost.encode()), 1)
        member.start()
        await_note(member, "waiting for an operator")
        reconfigure(member, [member], force=True)
        member.wait_until_serving()
    wait_until(lambda: "stays until" in member.log() or "has caught up" in member.log())
    kept = b"".join(path.read_bytes() for path in (member.dir / "damaged").rglob("*.log"))
    assert names[1].encode() in kept and names[3].encode() in kept


def test_a_set_of_one_begins_to_serve_as_its_leader(make_set):
    """KB1922: it showed as a follower, and refused writes, until it had raised the set version."""
    (member,) = make_set(1).members
    lost = os.urandom(12).hex()
    for name in (lost, "intact"):
        member.client.shop.notes.insert_one({"_id": name})
    member.kill()
    segment = segments(member)[-1]
    overwrite(segment, segment.read_bytes().index(lost.encode()), 1)
    member.start()
    await_note(member, "waiting for an operator")
    reconfigure(member, [member], force=True)
    wait_until(lambda: member.log().count("PRIMARY in term 4294967296"))
    assert "SECONDARY" not in member.log()


def test_a_force_keeps_what_a_survivor_holds_only_in_its_store(make_set):
    members = make_set(3)
    notes = members.client.shop.notes
    notes.insert_one({})
    members.wait_until_caught_up()
    lagging, current = members.followers()
    lagging.stop()
    for _ in range(20):
        notes.insert_one({})
    wait_until(lambda: current.client.shop.notes.count_documents({}) == 21)
    current.stop()
    members.kill_all()
    shutil.rmtree(current.dir / "log")
    lagging.clear_mark()
    for member in (current, lagging):
        member.start()
    wait_until(lambda: sum(each["health"] for each in status(lagging)["members"]) == 2)
    with pytest.raises(OperationFailure, match=f"force {current.address} alone"):
        reconfigure(lagging, [lagging, current], force=True)
    reconfigure(current, [current], force=True)
    assert wait_until(lambda: current.client.shop.notes.count_documents({})) == 21


def test_a_backup_carries_its_set_version_to_the_restored_set(make_set, tmp_path):
    old = make_set(1)
    old.client.shop.notes.insert_one({})
    underway("backup", tmp_path / "saved", "--uri", old.uri)
    marker = (tmp_path / "saved" / "store" / "VERSION").read_text()
    assert marker == "underway-store 9\ngeneration 0\n"  # So every earlier release refuses it.
    new = make_set(2, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", new.members[0].dir)
    new.start()
    # A set that was founded at a lower version would have raised it, with a second configuration.
    new.client.shop.notes.insert_one({})
    assert new.client.admin.command("replSetGetConfig")["config"]["version"] == 1


def test_a_leader_that_cannot_read_a_table_is_repaired(make_set):
    members = make_set(3)
    add_cold_scans(members)
    members.wait_until_caught_up()
    victim = members.followers()[0]
    victim.stop()
    disk = FaultyDisk(victim)
    members.start()
    make_leader(members, victim)
    table = cold_table(victim)
    disk.fail("sect", table.relative_to(victim.dir))
    with contextlib.suppress(PyMongoError):
        count_scans(victim)
    await_log(victim, "the store is damaged")
    disk.heal()
    assert wait_until(lambda: count_scans(victim)) == SCANS


def test_an_outage_of_a_disk_is_not_damage(make_set):
    members = make_set(3)
    add_cold_scans(members)
    members.wait_until_caught_up()
    member = members.followers()[0]
    member.stop()
    disk = FaultyDisk(member)
    members.start().wait_until_caught_up()
    table = cold_table(member)
    disk.fail("read", table.relative_to(member.dir))
    with pytest.raises(OperationFailure) as failure:
        count_scans(member)
    assert failure.value.details["codeName"] == "FileStreamFailed"
    disk.heal()
    assert count_scans(member) == SCANS


def test_the_only_copy_ignores_a_note_to_set_it_aside(make_set):
    members = make_set(1)
    (member,) = members.members
    members.client.shop.notes.insert_one({})
    member.stop()
    (member.dir / "store" / "DAMAGED").write_text("left by a start that took it for one of three")
    members.start()
    assert member.client.shop.notes.count_documents({}) == 1


def test_a_member_of_three_is_repaired_though_its_flag_names_only_itself(make_set):
    members = make_set(3)
    members.client.shop.notes.insert_one({})
    members.wait_until_caught_up()
    member = members.followers()[0]
    member.stop()
    (member.dir / "store" / "DAMAGED").write_text("a block has rotted")
    member.flags += ["--members", member.address]
    members.start()
    assert "the store is damaged" in member.log()
    assert member.client.shop.notes.count_documents({}) == 1


def damage_the_only_copy(make_set, scans):
    members = make_set(1)
    (member,) = members.members
    shop = members.client.shop
    shop.firms.insert_one({"_id": 1})
    shop.scans.insert_many({"_id": i, "b": os.urandom(1000)} for i in range(scans))
    member.stop()
    table = max((member.dir / "store").glob("*/*.sst"), key=lambda path: path.stat().st_size)
    overwrite(table, table.stat().st_size // 2)
    members.start()
    return member, shop


def assert_went_on(member, shop):
    shop.firms.insert_one({"_id": 2})
    assert list(shop.firms.find()) == [{"_id": 1}, {"_id": 2}]
    assert "starting again" not in member.log() and "takes no more changes" not in member.log()


def test_the_only_copy_goes_on_after_a_compaction_meets_damage(make_set):
    member, shop = damage_the_only_copy(make_set, 3000)

    def write():
        return shop.events.insert_many({"b": os.urandom(1 << 16)} for _ in range(16))

    wait_until(lambda: write() and "checksum mismatch" in member.log(), interval=0)
    await_log(member, "no longer compacted")
    assert_went_on(member, shop)


def test_the_only_copy_goes_on_after_a_build_or_a_drop_meets_damage(make_set):
    member, shop = damage_the_only_copy(make_set, 500)  # So few that apply fills the index.
    with pytest.raises(PyMongoError):
        shop.scans.create_index("n", maxTimeMS=2000)
    await_log(member, "checksum mismatch")
    assert "starting again" not in member.log()
    shop.scans.drop()
    assert_went_on(member, shop)


def test_the_only_copy_waits_if_it_cannot_replay_its_log(make_set):
    members = make_set(1)
    (member,) = members.members
    scans = members.client.shop.scans
    scans.create_index([("n", 1), ("long", 1)])
    scans.insert_many(
        {"_id": i, "n": 0, "long": "x" * 2000, "b": os.urandom(100_000)} for i in range(3)
    )
    member.stop()
    store, flushed = member.dir / "store", members.root / "flushed"
    shutil.copytree(store, flushed)
    members.start()
    # The indexed fields are too long for the log, so apply must read the document.
    scans.update_one({"_id": 1}, {"$inc": {"n": 1}})
    member.kill()
    shutil.rmtree(store)
    flushed.rename(store)
    table = max((member.dir / "store").glob("*/*.sst"), key=lambda path: path.stat().st_size)
    overwrite(table, table.stat().st_size // 2)
    member.start(wait=False)
    wait_until(lambda: "starting again" in member.log() or "It waits" in member.log())
    assert "starting again" not in member.log()
    with pytest.raises(PyMongoError), pymongo.timeout(2):
        member.client.shop.scans.find_one()
    member.process.terminate()
    assert member.wait_for_exit() == 1
