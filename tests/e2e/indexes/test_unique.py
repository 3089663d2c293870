"""Unique builds: the verdict, enforcement, and changes of leader in between."""

import pytest
from bson import Decimal128
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, Invoices, make_leader, run_files
from pymongo import IndexModel
from pymongo.errors import DuplicateKeyError, OperationFailure
from replica_tools import FaultyDisk, status

TWIN = {"_id": "twin", "serial": "no-998"}  # Sorts near the end of the index.


def test_duplicates_abort_every_index_of_the_build_everywhere_and_are_listed(shared_set):
    invoices = Invoices(shared_set, "duplicates", count=1000)
    invoices.collection.insert_many([TWIN, {"_id": "list", "serial": ["no-2", "other"]}])
    expected = [
        {"key": {"serial": "no-2"}, "ids": [2, "list"]},
        {"key": {"serial": "no-998"}, "ids": [998, "twin"]},
    ]
    dry = invoices.database.command("findDuplicates", "duplicates", index=BY_SERIAL.document)
    assert (dry["duplicateKeys"], dry["duplicates"]) == (2, expected)

    with pytest.raises(DuplicateKeyError, match="no-998") as refused:
        invoices.collection.create_indexes([BY_FIRM, BY_SERIAL])
    assert refused.value.details["duplicates"] == expected
    invoices.collection.insert_one({"_id": "allowed", "serial": "no-4"})
    invoices.collection.delete_many({"_id": {"$type": "string"}})
    invoices.check()
    for member in shared_set.members:
        assert member.jobs(all=True)[-1]["duplicates"] == expected
        wait_until(lambda member=member: not run_files(member), "the runs to be removed")

    invoices.collection.create_indexes([BY_SERIAL])
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one(TWIN)
    invoices.check(BY_SERIAL)


@pytest.mark.parametrize(
    ("documents", "options", "unique"),
    [
        ([{"k": 1}, {"k": Decimal128("1.00")}], {}, False),
        ([{}, {"k": None}], {}, False),
        ([{}, {}, {"k": None}], {"sparse": True}, True),
        ([{"k": [1, 1]}, {"k": [2]}], {}, True),
        ([{"k": 1, "on": 1}, {"k": 1}], {"partialFilterExpression": {"on": 1}}, True),
        ([{"k": 1, "on": 1}, {"k": 1.0, "on": 1}], {"partialFilterExpression": {"on": 1}}, False),
    ],
)
def test_what_counts_as_a_duplicate(db, documents, options, unique):
    db.c.insert_many(documents)
    try:
        db.c.create_indexes([IndexModel("k", unique=True, **options)])
    except OperationFailure as error:
        assert error.code == 11000
    assert ("k_1" in db.c.index_information()) == unique


def test_duplicates_may_come_and_go_until_the_verdict_and_are_refused_during_it(shared_set):
    leader = shared_set.leader()
    with Invoices(shared_set, "transient", count=4000) as invoices:
        invoices.collection.insert_one({"_id": "holder", "serial": "held"})
        job = invoices.build(BY_SERIAL, rate=1)
        for phase in ("scan", "merge"):
            job.hold(leader, phase)
            invoices.collection.insert_one({"_id": "visitor", "serial": "held"})
            invoices.collection.delete_one({"_id": "visitor"})
        job.hold(leader, "verdict", share=0.05)
        with pytest.raises(DuplicateKeyError):
            invoices.collection.insert_one({"_id": "visitor", "serial": "held"})
        invoices.await_writes(200)
        job.await_end()
    assert invoices.collection.find_one_and_delete({"serial": "held"})["_id"] == "holder"
    invoices.check(BY_SERIAL)


@pytest.mark.parametrize("duplicate", [False, True])
def test_a_verdict_resumes_after_its_leader_is_deposed_and_restarted(make_set, duplicate):
    members = make_set(3)
    invoices = Invoices(members, count=5000)
    if duplicate:
        invoices.collection.insert_one(TWIN)
    first, (second, third) = members.leader(), members.followers()
    job = invoices.build(BY_SERIAL)
    judged = job.hold(first, "verdict")
    job.await_checkpoint(first)
    for member in (second, third):
        make_leader(members, member)
        job.await_phase(member, "verdict")
    first.restart()
    members.wait_until_healthy()
    make_leader(members, first)
    assert job.await_phase(first, "verdict")["percent"] >= judged["percent"]
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one({"serial": "no-0"})

    job.limit(0)
    if duplicate:
        assert {ended["code"] for ended in job.await_end("aborted")} == {11000}
        invoices.collection.delete_one(TWIN)
        invoices.check()
    else:
        job.await_end()
        invoices.check(BY_SERIAL)


def test_the_next_leader_goes_on_with_a_verdict(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=5000)
    invoices.collection.insert_one(TWIN)
    first = members.leader()
    job = invoices.build(BY_SERIAL)
    job.hold(first, "verdict")
    job.await_checkpoint(first)

    def applied():
        return max(member["appliedPosition"] for member in status(first)["members"])

    before = applied()  # Only checkpoints are logged now, and the first may be an older one.
    wait_until(lambda: applied() >= before + 2, "a logged checkpoint")
    first.kill()
    job.wait(members.leader(), lambda each: each["percent"] >= 98.2, "the verdict's progress")
    job.limit(0)
    assert {ended["code"] for ended in job.await_end("aborted")} == {11000}


def test_a_leader_whose_tables_cannot_be_synced_does_not_hold_up_a_verdict(make_set):
    members = make_set(3)
    leader = members.followers()[0]
    disk = FaultyDisk(leader)
    leader.restart()
    members.wait_until_healthy()
    make_leader(members, leader)
    job = Invoices(members, count=5000).build(BY_SERIAL)
    job.hold(leader, "verdict", share=0.05)
    disk.fail("hang", "store")
    job.wait(leader, lambda each: each.get("checkpointAgeSeconds", 5) > 4, "a checkpoint to hang")
    job.limit(0)
    for member in members.members:
        if member is not leader:
            job.await_phase(member, "done")
    disk.heal()


@pytest.mark.timed
def test_a_leader_that_lacks_a_unique_index_accepts_no_duplicate(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    slow = members.followers()[0]
    job = invoices.commit_without(slow, BY_SERIAL)
    for _ in range(3):
        members.leader().client.admin.command("replSetStepDown", 1, target=slow.address)

        def refused():
            with pytest.raises(DuplicateKeyError):
                invoices.collection.insert_one(TWIN)
            return True

        wait_until(refused, "the duplicate to be refused")
        wait_until(
            lambda: members.leader() is not slow, "a member with the index to lead", timeout=10
        )
    assert invoices.index_names(slow) == set()
    job.await_end()
    invoices.check(BY_SERIAL)


def test_the_search_for_duplicates_reads_the_pinned_snapshot(db):
    db.c.insert_many([{"_id": 1, "k": 1}, {"_id": 2, "k": 1}])
    position = db.client.admin.command("pinSnapshot")["position"]
    db.c.delete_one({"_id": 2})
    search = {"findDuplicates": "c", "index": {"key": {"k": 1}, "name": "k"}}
    assert db.command(search)["duplicateKeys"] == 0
    assert db.command(search | {"atPosition": position})["duplicateKeys"] == 1
