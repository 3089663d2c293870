"""Members that return on old, empty or damaged disks, and disks that fail or fill up."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
import pytest
from harness import underway, wait_until
from job_tools import BY_FIRM, Invoices
from pymongo.errors import OperationFailure, PyMongoError
from raw_wire import ask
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
    write_padding,
)


def has_mark(member):
    return any(Path("/dev/shm").glob(f"underway-*-{member.port}"))


def indexed_invoices(members):
    invoices = Invoices(members, count=2000)
    invoices.collection.create_indexes([BY_FIRM])
    invoices.check(BY_FIRM)
    return invoices


def largest_table(member):
    return max((member.dir / "store").rglob("*.sst"), key=lambda path: path.stat().st_size)


@pytest.mark.parametrize("loss", ["wiped", "restored", "truncated", "damaged", "no log"])
def test_a_member_that_lost_a_committed_write_cannot_outvote_its_holder(make_set, loss):
    """Catalogue row R1."""
    members = make_set(3)
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    holder = members.leader()
    loser, lagger = members.followers()
    lagger.kill()
    loser.pause()
    backup = loser.copy_dir()
    loser.resume()
    size = len(segments(loser)[-1].read_bytes().rstrip(b"\0"))
    for _ in range(5):
        invoices.write_batch()
    members.kill_all()
    {
        "wiped": loser.wipe,
        "restored": lambda: loser.restore_dir(backup),
        "truncated": lambda: segments(loser)[-1].open("r+b").truncate(size),
        "damaged": lambda: overwrite(segments(loser)[-1], size),
        "no log": lambda: shutil.rmtree(loser.dir / "log"),
    }[loss]()

    loser.start()
    lagger.start()
    wait_until(lambda: status(lagger)["waitingFor"] == [holder.address], "the set to wait")
    with pytest.raises(PyMongoError), pymongo.timeout(4):
        members.client.shop.other.insert_one({})
    assert_refuses_reads(loser)
    assert not has_mark(loser)
    members.start()
    invoices.check()
    assert has_mark(loser)


def test_a_wiped_member_rejoins_an_idle_set(make_set):
    """Catalogue row R2."""
    members = make_set(3)
    invoices = indexed_invoices(members)
    for choose in (lambda: members.followers()[0], members.leader):
        member = choose()
        member.kill()
        member.wipe()
        members.start()
        invoices.check(BY_FIRM)


def test_a_session_never_reads_backward_across_a_restart(make_set):
    """Catalogue row R5."""
    members = make_set(3)
    member = members.followers()[0]
    counter = members.client.shop.counter
    # On the wire, as a session would send it. PyMongo refuses sessions for good on a connection
    # that it opened while the member was recovering, so it could not ask this early.
    find = {"find": "counter", "$readPreference": {"mode": "secondaryPreferred"}}

    def first_answer():
        reply = ask(member, find, "shop")
        if not reply["ok"]:
            assert reply["code"] in (13436, 262), reply
            return None
        find["readConcern"] = {"afterClusterTime": reply["operationTime"]}
        return [reply["cursor"]["firstBatch"]]

    for rounds, reboot in enumerate((False, True, False), 1):
        for _ in range(200):
            counter.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True)
        members.wait_until_caught_up()
        seen = [[{"_id": 0, "n": rounds * 200}]]
        assert first_answer() == seen
        member.kill()
        if reboot:
            member.clear_mark()
        member.start()
        assert wait_until(first_answer, interval=0) == seen


def test_after_a_power_cut_the_set_waits_for_every_member(make_set):
    members = make_set(5)
    invoices = indexed_invoices(members)
    members.kill_all()
    *early, late = members.members
    for member in members.members:
        member.clear_mark()
    for member in early:
        member.start()
    wait_until(lambda: status(early[0])["waitingFor"] == [late.address], "the set to wait")
    assert_refuses_reads(early[0])
    late.wipe()
    members.start()
    invoices.check(BY_FIRM)


def test_a_majority_of_empty_disks_waits_for_an_operator(make_set):
    members = make_set(3)
    invoices = indexed_invoices(members)
    members.kill_all()
    survivor, *wiped = members.members
    for member in wiped:
        member.wipe()
    for member in members.members:
        member.start()
    await_note(survivor, "waiting for an operator")
    assert_refuses_reads(wiped[0])
    reconfigure(survivor, members.members, force=True)
    members.wait_until_healthy()
    invoices.check(BY_FIRM)


@pytest.mark.parametrize("part", ["log head", "log tail", "table", "manifest", "store", "stamp"])
def test_damage_is_repaired_with_no_operator(make_set, part):
    members = make_set(3, flags=SHORT_RETENTION)
    outrun_retention(members)
    invoices = indexed_invoices(members)
    member = members.followers()[0]
    member.stop()
    {
        "log head": lambda: overwrite(segments(member)[0], 0),
        "log tail": lambda: overwrite(segments(member)[-1], 0),
        "table": lambda: largest_table(member).unlink(),
        "manifest": lambda: overwrite(next((member.dir / "store").rglob("MANIFEST-*")), 0),
        "store": lambda: shutil.rmtree(member.dir / "store"),
        "stamp": lambda: overwrite(member.dir / "UNDERWAY", 0),
    }[part]()
    with invoices:
        members.start()
    invoices.check(BY_FIRM)
    assert part in ("store", "stamp") or "is damaged" in member.log()
    wait_until(lambda: not (member.dir / "damaged").exists(), "what was set aside to go")


def serve_with_a_rotten_table(member):
    """The table rots while the member is down, or a compaction might just have read it.

    A start reads none of its documents, so the member meets the damage only once it serves.
    """
    member.stop()
    table = largest_table(member)
    overwrite(table, table.stat().st_size // 4)
    member.start()
    member.wait_until_serving()


def rot_a_serving_followers_table(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=20000)
    members.wait_until_caught_up()
    member = members.followers()[0]
    serve_with_a_rotten_table(member)
    return member, invoices


def test_a_table_that_rots_while_serving_is_replaced(make_set):
    member, invoices = rot_a_serving_followers_table(make_set)
    found = wait_until(lambda: list(invoices.on(member).find()), "a scan to succeed")
    assert {document["_id"]: document for document in found} == invoices.model
    assert "starting again to repair damage" in member.log()
    invoices.check()


def test_a_member_that_is_about_to_repair_itself_still_obeys_sigterm(make_set):
    member, invoices = rot_a_serving_followers_table(make_set)
    with ThreadPoolExecutor() as pool:
        pool.submit(list, member.new_client(timeoutMS=5000).shop[invoices.name].find())
        await_log(member, "starting again to repair damage")
        member.process.terminate()
        assert member.wait_for_exit() in (0, 1)


def test_the_only_copy_is_never_set_aside(make_set):
    members = make_set(1)
    invoices = indexed_invoices(members)
    (member,) = members.members
    member.stop()
    table = largest_table(member)
    table.rename(members.root / "table")
    refusal = underway(*member.command_line()[1:], check=False)
    assert refusal.returncode != 0 and "restore a backup" in refusal.stderr
    (members.root / "table").rename(table)
    members.start()
    invoices.check(BY_FIRM)


def force_alone(member):
    for other in member.set.members:
        if other is not member:
            other.kill()
    wait_until(lambda: reconfigure(member, [member], force=True), "the force")


def test_the_last_member_of_a_larger_set_serves_through_damage(make_set):
    """Its --members still names the others."""
    members = make_set(3)
    invoices = Invoices(members, count=20000)
    members.wait_until_caught_up()
    member = members.followers()[0]
    force_alone(member)
    member.wait_until_serving()
    serve_with_a_rotten_table(member)
    with pytest.raises(OperationFailure):
        list(invoices.on(member).find())
    await_log(member, "This is the only copy")  # By another thread than the one that replied.


def test_the_last_member_of_a_larger_set_keeps_its_damaged_store(make_set):
    members = make_set(3)
    indexed_invoices(members)
    member = members.leader()
    force_alone(member)
    member.stop()
    largest_table(member).unlink()
    member.start(wait=False)
    assert member.wait_for_exit() != 0
    assert "restore a backup" in member.log() and not (member.dir / "damaged").exists()


def start_with_faulty_disks(make_set, size=3):
    members = make_set(size, flags=SHORT_RETENTION, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    return members.start(), disks


def test_a_failed_sync_stops_the_member_before_it_acknowledges(make_set):
    """Catalogue row R6."""
    members, disks = start_with_faulty_disks(make_set)
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    failing, absent = members.followers()
    absent.kill()
    disks[failing].fail("sync", "log")
    with pytest.raises(PyMongoError), pymongo.timeout(4):
        members.client.shop.other.insert_one({})
    assert failing.wait_for_exit() == 1
    assert "cannot sync" in failing.log() and not has_mark(failing)
    disks[failing].heal()
    members.start()
    invoices.check()


def test_a_sync_that_fails_during_a_start_removes_the_mark(make_set):
    members = make_set(1)
    member = members.leader()
    member.kill()
    assert has_mark(member)
    FaultyDisk(member).fail("sync", "log")
    member.start(wait=False)
    assert member.wait_for_exit() == 1
    assert "cannot sync" in member.log() and not has_mark(member)


def test_a_store_that_cannot_flush_stops_the_member_and_loses_nothing(make_set):
    """Catalogue row R7: the counter would show an entry skipped or applied twice."""
    members, disks = start_with_faulty_disks(make_set)
    failing = members.followers()[0]
    disks[failing].fail("sync", "store")
    count = 0
    while failing.running:
        members.client.shop.counter.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True)
        write_padding(members)
        count += 1
        assert count < 1000
    assert failing.wait_for_exit() == 1
    assert "once the cause is gone" in failing.log()
    disks[failing].heal()
    members.start().wait_until_caught_up()
    assert failing.client.shop.counter.find_one()["n"] == count


@pytest.mark.parametrize("crashes", [False, True])
def test_a_store_without_room_to_flush_waits_and_loses_nothing(make_set, crashes):
    """The same, where the member can go on."""
    members, disks = start_with_faulty_disks(make_set)
    failing = members.followers()[0]
    disks[failing].fail("full", "store")
    count = 0
    while "the store waits for room" not in failing.log():
        members.client.shop.counter.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True)
        write_padding(members)
        count += 1
        assert count < 1000
    if crashes:
        failing.kill()
    disks[failing].heal()
    (members.start() if crashes else members).wait_until_caught_up()
    assert failing.client.shop.counter.find_one()["n"] == count


def test_a_leader_with_a_full_disk_hands_over_and_recovers_by_itself(make_set):
    members, disks = start_with_faulty_disks(make_set)
    full = members.leader()
    with Invoices(members, count=100) as invoices:
        disks[full].fail("full", "log")
        await_note(full, "the disk is full")
        wait_until(lambda: members.leader() is not full, "another leader")
        invoices.await_writes(500)
        disks[full].heal()
        await_log(full, "has room again")
    invoices.check()


def test_a_follower_whose_log_is_behind_tells_drivers_that_it_is_stale(make_set):
    members, disks = start_with_faulty_disks(make_set)
    leader, behind = members.leader(), members.followers()[0]
    wait_until(lambda: behind.hello()["lastWrite"]["lastWriteDate"].year > 1970)

    def staleness():
        members.client.shop.other.insert_one({})
        ahead, own = (member.hello()["lastWrite"]["lastWriteDate"] for member in (leader, behind))
        return (ahead - own).total_seconds()

    disks[behind].fail("full", "log")
    write_padding(members, 17)  # More than it applies ahead of its log.
    wait_until(lambda: staleness() > 3, "it to look stale")
    disks[behind].heal()
    wait_until(lambda: staleness() < 2, "it to look current")


def test_a_lone_member_with_a_full_disk_says_so_and_still_reads(make_set):
    members, disks = start_with_faulty_disks(make_set, size=1)
    (disk,) = disks.values()
    invoices = Invoices(members, count=100)
    disk.fail("full", "log")
    with pytest.raises(PyMongoError, match="the disk is full"):
        members.client.shop.other.insert_one({})
    assert invoices.collection.count_documents({}) == 100
    disk.heal()
    invoices.write_batch()
    invoices.check()


def test_members_agree_after_kills_under_increments(make_set):
    """Catalogue row R7."""
    members = make_set(3, flags=SHORT_RETENTION)
    counters = members.client.shop.counters
    counters.insert_many({"_id": i, "n": 0, "pad": "x" * 2000} for i in range(100))
    for round_number in range(6):
        for _ in range(10):
            counters.update_many({}, {"$inc": {"n": 1}})
        members.members[round_number % 3].restart()
        members.wait_until_healthy()
    members.wait_until_caught_up()
    for member in members.members:
        assert [each["n"] for each in member.client.shop.counters.find()] == [60] * 100


def test_a_member_that_starts_again_from_a_job_leaves_the_idle_class(make_set):
    members = make_set(3)
    invoices = members.client.shop.invoices
    invoices.insert_many({"n": n, "pad": os.urandom(1000)} for n in range(5000))
    members.wait_until_caught_up()
    victim = members.followers()[0]
    victim.stop()
    table = max(victim.dir.rglob("*.sst"), key=lambda path: path.stat().st_size)
    overwrite(table, table.stat().st_size // 2)
    members.start()
    invoices.create_index(["n", "pad"])  # No column file has `pad`, so the job reads the table.
    await_log(victim, "starting again to repair damage")
    await_log(victim, "is damaged", 1)
    wait_until(lambda: victim.role() and victim.client.shop.invoices.count_documents({"n": 1}))
    assert os.sched_getscheduler(victim.process.pid) == os.SCHED_OTHER
