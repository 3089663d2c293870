"""Index builds on a healthy set, and on members that are slower than the rest."""

import time

import pymongo
import pytest
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, Invoices, make_leader
from pymongo import IndexModel
from pymongo.errors import OperationFailure, PyMongoError


def uses_index(collection):
    return "IXSCAN" in str(collection.find({"firm": 3}).explain()["queryPlanner"]["winningPlan"])


def test_answers_are_the_same_with_the_index_absent_building_and_ready(shared_set):
    invoices = Invoices(shared_set, "same_answers")
    invoices.check()
    job = invoices.build(BY_FIRM, BY_TAG, rate=1)
    for phase in ("scan", "merge", "drain"):
        job.hold(shared_set.leader(), phase, share=0.1)
        for _ in range(80):
            invoices.write_batch()
        invoices.check()
        assert not any(uses_index(invoices.on(member)) for member in shared_set.members)
    job.await_end()
    invoices.check(BY_FIRM, BY_TAG)
    assert all(uses_index(invoices.on(member)) for member in shared_set.members)


@pytest.mark.parametrize("hot_documents", [100, None])
def test_a_build_ends_while_writes_to_its_field_run_flat_out(shared_set, hot_documents):
    invoices = Invoices(shared_set, f"flat_out_{hot_documents}", count=20_000)
    invoices.rest = 0
    invoices.ids = invoices.ids[:hot_documents]
    with invoices:
        invoices.await_writes(1000)
        before = invoices.writes
        invoices.collection.create_indexes([BY_FIRM, BY_SERIAL], docsPerSecond=10_000)
        assert invoices.index_names(shared_set.leader()) == {"by_firm", "by_serial"}
        assert invoices.writes > before
    invoices.check(BY_FIRM, BY_SERIAL)


@pytest.mark.timed
def test_a_build_outlives_its_client_and_the_same_request_joins_it(shared_set):
    invoices = Invoices(shared_set, "joined", count=2000)
    with pytest.raises(PyMongoError), pymongo.timeout(1):
        shared_set.new_client().shop.joined.create_indexes([BY_FIRM], docsPerSecond=1)
    (listed,) = wait_until(shared_set.leader().jobs)
    assert listed["ns"] == "shop.joined" and listed["indexes"] == ["by_firm"]
    job = invoices.build(BY_FIRM)
    assert job.id == listed["id"]
    assert len(job.on(shared_set.leader())["missingVotes"]) == 3
    assert all(ended["percent"] == 100 for ended in job.await_end())
    invoices.check(BY_FIRM)
    assert shared_set.leader().jobs() == []


def test_a_paused_build_stands_still_and_holds_up_no_other(shared_set):
    leader = shared_set.leader()
    with Invoices(shared_set, "paused") as invoices:
        first = invoices.build(BY_FIRM)
        first.wait(leader, lambda job: job["docsDone"] > 0, "progress")
        first.control("pause")
        invoices.build(BY_TAG, rate=0).await_end()
        invoices.await_writes(500)
        paused = first.on(leader)
        time.sleep(0.5)
        assert first.on(leader)["docsDone"] == paused["docsDone"] < paused["docsTotal"]
        assert paused["paused"] and paused["backlog"] > 0
        first.control("resume")
        first.await_end()
    invoices.check(BY_FIRM, BY_TAG)


def test_indexes_and_collections_can_be_dropped_in_the_middle_of_a_build(shared_set):
    with Invoices(shared_set, "dropped") as invoices:
        job = invoices.build(BY_FIRM, BY_TAG)
        job.hold(shared_set.leader(), "scan")
        invoices.collection.drop_index("by_firm")
        job.await_end()
    invoices.check(BY_TAG)
    job = invoices.build(BY_FIRM, rate=1)
    invoices.collection.drop()
    job.await_end("aborted")


def test_a_document_with_parallel_arrays_aborts_the_build_and_none_can_be_added(shared_set):
    invoices = Invoices(shared_set, "parallel", count=500)
    pair = IndexModel([("firm", 1), ("tags", 1)], name="pair")
    invoices.collection.insert_one({"_id": "old", "firm": [1, 2], "tags": [3]})
    with pytest.raises(OperationFailure, match="old") as refused:
        invoices.collection.create_indexes([pair])
    assert refused.value.code == 171

    job = invoices.build(pair, rate=1)
    with pytest.raises(OperationFailure) as refused:
        invoices.collection.insert_one({"_id": "new", "firm": [1, 2], "tags": [3]})
    assert refused.value.code == 171
    invoices.collection.delete_one({"_id": "old"})
    job.await_end()
    invoices.check(pair)


def test_a_member_past_the_commit_marker_replicates_answers_and_leads(make_set):
    members = make_set(3)
    invoices = Invoices(members)
    slow = members.followers()[0]
    job = invoices.commit_without(slow, BY_FIRM, BY_TAG)
    for _ in range(20):
        invoices.write_batch()
    members.wait_until_caught_up()

    def check_unfinished():
        assert invoices.index_names(slow) == set()
        assert not uses_index(invoices.on(slow))
        hinted = invoices.on(slow).count_documents({"firm": 3}, hint="by_firm")
        assert hinted == sum(d["firm"] == 3 for d in invoices.model.values())
        invoices.check_answers(slow)

    assert job.on(slow)["committed"] and job.on(slow)["phase"] in ("queued", "scan")
    check_unfinished()
    make_leader(members, slow)
    check_unfinished()
    invoices.write_batch()
    wait_until(lambda: members.leader() is not slow, "it to hand over to a member with the index")
    job.await_end()
    invoices.check(BY_FIRM, BY_TAG)
