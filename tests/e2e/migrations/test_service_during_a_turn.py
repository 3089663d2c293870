"""A member that migrates in place stays aside only while the set can spare it."""

import os

import pymongo
import pytest
from harness import TIMEOUT, underway, wait_until
from job_tools import Invoices
from migrations.test_migration_in_place import FREE_BYTES, serves
from own_disk import own_disk
from pymongo import ReplaceOne
from refusals import refused
from replica_tools import SHORT_RETENTION, FaultyDisk, outrun_retention, preload, reconfigure


def make_tight(member):
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(member.dir / "none"), "DISK_BYTES": str(FREE_BYTES)}


def tight_and_faulty(member):
    make_tight(member)
    small_disk = member.env["LD_PRELOAD"]
    disk = FaultyDisk(member)
    member.env["LD_PRELOAD"] += f":{small_disk}"
    return disk


def tight_set(make_set, **options):
    members = make_set(3, start=False, **options)
    for member in members.members:
        make_tight(member)
    return members.start()


def await_release(members, job):
    """Returns the member that has begun to free its old copy."""
    [aside] = wait_until(lambda: [m for m in members if job.on(m).get("docsDone")], "a turn")
    return aside


def pause_a_turn(members):
    """Returns the invoices, the member that is aside, the leader, and the other follower."""
    invoices = Invoices(members, count=3000)
    job = invoices.migrate(2, rate=5)
    aside = await_release(members.members, job)
    job.control("pause")
    job.wait(aside, lambda state: state.get("note") == "paused", "the pause")
    leader = members.leader()
    [whole] = set(members.members) - {aside, leader}
    return invoices, aside, leader, whole


def test_no_turn_begins_that_would_leave_the_leader_without_a_successor(make_set):
    members = tight_set(make_set)
    invoices = Invoices(members, count=100)
    *electable, passive = members.members
    wait_until(lambda: reconfigure(members, members.members, {passive: {"priority": 0}}))
    job = wait_until(lambda: invoices.migrate(2, rate=0))
    wait_until(lambda: invoices.format_on(passive) == 2, "the turn of the passive member")
    for member in electable:
        job.wait(member, lambda state: "priority above 0" in state.get("note", ""), "advice")
        assert "for lack of room for two copies" not in member.log()
    wait_until(lambda: reconfigure(members, members.members, {passive: {"priority": 0.1}}))
    wait_until(lambda: all(invoices.format_on(member) == 2 for member in electable), "the rest")


def test_the_leader_keeps_a_successor_during_a_turn(make_set):
    members = make_set(3, start=False)
    disks = {member: tight_and_faulty(member) for member in members.members}
    _, aside, leader, whole = pause_a_turn(members.start())
    with refused(naming="two others must be able to lead"):
        reconfigure(members, members.members, {whole: {"priority": 0}})
    disks[aside].fail("hang", "store/generation-1/files")  # The turn lasts, as a large one would.
    leader.kill()
    invoices = members.new_client(timeoutMS=1000).shop.invoices
    wait_until(lambda: invoices.insert_one({}), "a write", timeout=8)
    assert members.leader() is whole
    disks[aside].heal()


def test_other_builds_commit_with_the_vote_of_the_member_that_is_aside(make_set):
    members = tight_set(make_set)
    *_, whole = pause_a_turn(members)
    notes = members.client.shop.notes
    notes.insert_one({"a": 1, "b": 1, "c": 1})
    with pymongo.timeout(TIMEOUT):
        notes.create_indexes([pymongo.IndexModel("a")], commitQuorum="votingMembers")
        whole.kill()
        notes.create_index("b")
        notes.create_index("c", unique=True)


def test_a_paused_turn_ends_if_no_other_member_may_lead(make_set):
    members = make_set(5, start=False)
    aside, *electable = members.members[:3]
    make_tight(aside)
    members.start()
    passive = {member: {"priority": 0} for member in members.members[3:]}
    wait_until(lambda: reconfigure(members, members.members, passive))
    wait_until(lambda: members.leader() not in passive, "a leader that stays")
    invoices = Invoices(members, count=3000)
    job = invoices.migrate(2, rate=5)
    await_release([aside], job)
    job.control("pause")
    job.wait(aside, lambda state: state.get("note") == "paused", "the pause")
    members.kill_together(electable)
    invoices.write_batch()
    invoices.check()


def test_a_paused_turn_ends_if_the_only_other_member_needs_a_copy(make_set):
    members = tight_set(make_set, flags=SHORT_RETENTION)
    invoices, _, leader, whole = pause_a_turn(members)
    whole.kill()
    outrun_retention(members)
    leader.kill()
    whole.start(wait=False)
    invoices.write_batch()
    invoices.check()


@pytest.mark.parametrize("left_out", [False, True])
def test_a_paused_turn_outlasts_a_force(make_set, left_out):
    members = tight_set(make_set)
    invoices, aside, leader, whole = pause_a_turn(members)
    members.new_client(w=3).shop.notes.insert_one({})
    whole.kill()
    wait_until(lambda: members.client.shop.notes.insert_one({}))  # A force on `whole` loses it.
    leader.kill()
    survivor = whole if left_out else aside
    if left_out:
        aside.kill()
        whole.start(wait=False)
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    if left_out:
        aside.start(wait=False)
        underway("member", "add", aside.address, "--uri", members.uri)
    wait_until(lambda: invoices.on(aside).find_one(), "it to serve")
    assert {each["_id"]: each for each in invoices.on(aside).find()} == invoices.model


def test_a_member_serves_while_it_waits_for_a_long_cursor(make_set):
    members = tight_set(make_set)
    invoices = Invoices(members, count=100)
    members.wait_until_caught_up()
    cursors = [invoices.on(member).find(batch_size=10) for member in members.members]
    firsts = [next(cursor) for cursor in cursors]
    job = invoices.migrate(2, rate=0)
    waiting = wait_until(
        lambda: next((m for m in members.members if "cursors" in job.on(m).get("note", "")), None)
    )
    wait_until(lambda: serves(waiting), "it to serve again")
    assert invoices.format_on(waiting) == 1
    for first, cursor in zip(firsts, cursors, strict=True):
        assert {each["_id"]: each for each in [first, *cursor]} == invoices.model
    wait_until(lambda: invoices.format_on(waiting) == 2, "its turn")


def test_deferred_writes_are_applied_without_room_for_them_twice(make_set):
    members = make_set(3, flags=[*SHORT_RETENTION, "--cache-mb", 64], start=False)
    tight = members.members[2]
    with own_disk(tight, 190):
        invoices = Invoices(members.start(), count=1000)
        job = invoices.migrate(2, rate=1)
        await_release([tight], job)
        scans = members.new_client(w=3).shop.invoices
        ids = list(invoices.model)
        for document in invoices.model.values():
            document["scan"] = os.urandom(100_000)
        for part in range(50):  # So that each table of the buffer spans all ids.
            batch = [ReplaceOne({"_id": each}, invoices.model[each]) for each in ids[part::50]]
            wait_until(lambda batch=batch: scans.bulk_write(batch), "a batch")
        job.limit(0)
        wait_until(lambda: invoices.format_on(tight) == 2, "the end of its turn")
        assert {each["_id"]: each for each in invoices.on(tight).find()} == invoices.model
        assert "for lack of room for two copies" in tight.log()
        assert "copying the store" not in tight.log()


def test_the_others_pass_a_member_that_waits_for_a_cursor(make_set):
    members = tight_set(make_set)
    invoices = Invoices(members, count=100)
    cursors = {member: invoices.on(member).find(batch_size=2) for member in members.members}
    for cursor in cursors.values():
        next(cursor)
    job = wait_until(lambda: invoices.migrate(2, rate=0))
    held, *_ = wait_until(lambda: [m for m in cursors if "cursors" in job.on(m).get("note", "")])
    others = set(cursors) - {held}
    for member in others:
        cursors[member].close()
    # The manual gives a stuck member 20 s at most.
    wait_until(lambda: all(invoices.format_on(m) == 2 for m in others), "their turns", timeout=22)
    assert invoices.format_on(held) == 1
    assert len(list(cursors[held])) == len(invoices.model) - 1
    wait_until(lambda: invoices.format_on(held) == 2, "its own turn")
