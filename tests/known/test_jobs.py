"""Open bugs of builds and migrations."""

import time

from driver_tools import ready_indexes
from harness import BINARY, wait_until
from job_tools import (
    BY_FIRM,
    Invoices,
    unique_build_behind_a_paused_one,
)
from known_bugs import known_bug
from migrations.test_held_migration import build_before_a_switch
from replica_tools import FaultyDisk


@known_bug("KB8", "a job's checkpoint waits for a flush of the whole store")
def test_a_working_job_has_a_recent_checkpoint_while_flushes_are_slow(make_set):
    members = make_set(1, start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    members.start()
    job = Invoices(members, count=2000).build(BY_FIRM)
    job.hold(member, "scan", share=0.1)
    job.await_checkpoint(member)
    disk.fail("hang", "store/generation-1/0")  # Tables, and not the job's own files.
    try:
        job.limit(0)
        for _ in range(120):
            time.sleep(0.5)
            assert job.on(member).get("checkpointAgeSeconds", 0) <= 10
    finally:
        disk.heal()


@known_bug("KB592", "a paused unique build that too few members hold delays every later one")
def test_a_paused_unique_build_holds_up_no_other(make_set):
    members = make_set(3)
    _, waiting = unique_build_behind_a_paused_one(members)
    wait_until(lambda: waiting.on(members.leader())["committed"], "the commit", timeout=5)


@known_bug("KB103", "a follower lists only the indexes that are ready on it")
def test_a_follower_lists_every_committed_index_or_fails(make_set):
    members = make_set(3)
    invoices, late = Invoices(members, count=2000), members.followers()[0]
    invoices.commit_without(late, BY_FIRM)
    members.wait_until_caught_up()
    options = {"$readPreference": {"mode": "secondary"}, "maxTimeMS": 500, "check": False}
    reply = late.client.shop.command("listIndexes", "invoices", **options)
    assert not reply["ok"] or len(reply["cursor"]["firstBatch"]) == 2


@known_bug("KB435", "a migration's switch restarts a build that cannot fit beside both copies")
def test_a_build_that_waits_for_space_keeps_its_work(make_set):
    member, invoices, *_ = build_before_a_switch(make_set, 85)
    for _ in range(150):
        time.sleep(1)
        assert invoices.format_on(member) == 1, "the switch has changed every entry of the build"


@known_bug("KB1495", "the rebuild at the upgrade takes in duplicates that 0.6.0 had let in")
def test_a_unique_index_that_is_rebuilt_at_the_upgrade_has_no_duplicate(make_set, release_0_6_0):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = release_0_6_0
    notes = members.start().client.shop.notes
    arabic = str.maketrans("0123456789", "".join(chr(0x660 + digit) for digit in range(10)))
    notes.create_index(
        "u",
        unique=True,
        partialFilterExpression={"s": {"$gt": "15".translate(arabic)}},
        collation={"locale": "ar", "numericOrdering": True},
    )
    notes.insert_many({"s": number.translate(arabic), "u": 1} for number in ("99", "105"))
    member.stop()
    member.binary = BINARY
    members.start()
    wait_until(lambda: ready_indexes(member.client.shop.notes), "the rebuild")
    assert member.client.shop.command("validate", "notes")["valid"]
