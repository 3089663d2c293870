"""Migrations between storage formats, under traffic and through crashes."""

import os
from itertools import islice

import pytest
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, Invoices, files_of, run_files
from replica_tools import FaultyDisk


def first_to_migrate(members, job):
    def working():
        return [member for member in members.running() if job.on(member)["phase"] != "queued"]

    return wait_until(working, "a member to begin")[0]


def table_bytes(member):
    total = 0
    for path in files_of(member, ".sst"):
        try:
            total += path.stat().st_size
        except FileNotFoundError:
            continue
    return total


def test_a_migration_resumes_after_a_kill_in_every_phase_both_ways(make_set):
    members = make_set(1)
    with Invoices(members) as invoices:
        invoices.collection.create_indexes([BY_FIRM, BY_TAG, BY_SERIAL])
    for to in (2, 1):
        with invoices:
            job = invoices.migrate(to, rate=1)
            job.crash_in_every_phase(invoices, lambda: members.members)
            job.await_end()
        members.kill_all()
        members.start()
        assert invoices.format_on(members.leader()) == to
        invoices.check(BY_FIRM, BY_TAG, BY_SERIAL)


def test_members_migrate_at_once_the_leader_switches_last_and_all_answer_alike(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=3000)
    invoices.collection.create_indexes([BY_FIRM, BY_TAG])
    leader = members.leader()
    first, late = (member for member in members.members if member is not leader)
    late.kill()
    job = invoices.migrate(2, rate=1)
    for member in (first, leader):
        job.await_phase(member, "scan")
    with invoices:
        job.hold(first, "merge")
        members.start()
        job.await_phase(late, "scan")
        job.limit(1000)
        job.await_phase(first, "waiting")
        job.wait(leader, lambda job: "turn to switch" in job.get("note", ""), "a note")
        job.control("pause")
    assert [invoices.format_on(member) for member in (first, late, leader)] == [2, 1, 1]
    invoices.check(BY_FIRM, BY_TAG)

    # The member that has switched goes back.
    job.control("abort")
    wait_until(lambda: invoices.format_on(first) == 1 and not leader.jobs(), "the way back")
    invoices.check(BY_FIRM, BY_TAG)


def test_a_set_migrates_through_a_kill_a_failover_a_build_and_a_drop(make_set):
    members = make_set(5)
    with Invoices(members) as invoices:
        invoices.collection.create_indexes([BY_FIRM, BY_TAG])
        job = invoices.migrate(2, rate=1)
        first = first_to_migrate(members, job)
        before = job.hold(first, "scan")
        job.await_checkpoint(first)
        first.kill()
        invoices.collection.drop_index("by_tag")
        build = invoices.build(BY_SERIAL, rate=0)
        members.leader().kill()
        job.limit(0)
        members.start()
        assert job.on(first)["docsDone"] >= before["docsDone"]
        job.await_end()
        build.await_end()
    assert [invoices.format_on(member) for member in members.members] == [2] * 5
    invoices.check(BY_FIRM, BY_SERIAL)


@pytest.mark.parametrize("fault", ["hang", "full"])
def test_a_follower_whose_job_cannot_write_holds_up_neither_way(make_set, fault):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    invoices = Invoices(members.start(), count=500)
    faulty = members.followers()[0]
    disks[faulty].fail(fault, "/files/")
    for to in (2, 1, 2):
        job = invoices.migrate(to, rate=10**6)  # With no limit, so few would need no files.
        for member in set(members.members) - {faulty}:
            job.await_phase(member, "done")
            assert invoices.format_on(member) == to
    assert invoices.format_on(faulty) == 1
    disks[faulty].heal()
    job.await_end()
    assert invoices.format_on(faulty) == 2
    invoices.check()


def test_a_migration_held_behind_a_build_blocks_no_other(make_set):
    members = make_set(3)
    busy, free = Invoices(members, "busy"), Invoices(members, "free", count=500)
    build = busy.build(BY_FIRM, rate=1)
    for member in members.members:
        build.await_phase(member, "scan")
    held = busy.migrate(2, rate=0)
    free.migrate(2, rate=0).await_end()
    assert {held.on(member)["note"] for member in members.members} == {
        f"held behind job {build.id}"
    }
    build.await_end()
    held.await_end()
    busy.check(BY_FIRM)
    free.check()


def test_builds_end_beside_a_paused_or_running_migration_which_then_copies_them(make_set):
    members = make_set(3)
    with Invoices(members, count=2000) as invoices:
        job = invoices.migrate(2, rate=1)
        first = first_to_migrate(members, job)
        invoices.build(BY_SERIAL, rate=0).await_end()
        job.control("pause")
        invoices.build(BY_TAG, rate=0).await_end()
        assert job.on(first)["phase"] == "scan"
        job.control("resume")
        job.await_end()
    assert [invoices.format_on(member) for member in members.members] == [2] * 3
    invoices.check(BY_SERIAL, BY_TAG)


def test_open_cursors_survive_the_switch_and_the_old_copy_is_then_freed(make_set):
    members = make_set(1)
    member = members.leader()
    invoices = Invoices(members, count=4000)
    for document in invoices.model.values():
        document["scan"] = os.urandom(4000)
    invoices.collection.drop()
    invoices.collection.insert_many(invoices.model.values())
    invoices.collection.create_indexes([BY_FIRM])
    collection_bytes = 4000 * 4000

    for to in (2, 1):
        expected = dict(invoices.model)
        queries = ({}, {"firm": {"$gte": 0}})
        cursors = [invoices.collection.find(query, batch_size=100) for query in queries]
        heads = [list(islice(cursor, 150)) for cursor in cursors]
        with invoices:
            invoices.await_writes(100)
            invoices.migrate(to, rate=0).await_end()
        assert invoices.format_on(member) == to
        for head, cursor in zip(heads, cursors, strict=True):
            found = head + list(cursor)
            assert len(found) == len(expected) and {d["_id"]: d for d in found} == expected
        wait_until(lambda: table_bytes(member) < 1.3 * collection_bytes, "the old copy to go")
        assert run_files(member) == []
        invoices.check(BY_FIRM)
