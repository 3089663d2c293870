"""A leader that lacks a unique index asks any member that has it, even one that cannot lead."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import TIMEOUT, wait_until
from job_tools import BY_SERIAL, Invoices
from pymongo.errors import DuplicateKeyError
from replica_tools import FaultyDisk
from replication.test_placement import place


def pass_lead_to_late(invoices, leader, late, holder):
    """The leader dies before `late`, which has missed a unique build, returns."""
    members = invoices.set
    wait_until(lambda: members.new_client(w=3).shop.notes.insert_one({}))
    late.kill()
    job = wait_until(lambda: invoices.build(BY_SERIAL, rate=300), "the build to begin")
    for member in (leader, holder):
        job.await_phase(member, "done")
    job.control("pause")  # The late member's build lasts, as a large one would.
    leader.kill()
    late.start()
    wait_until(lambda: late.role() == "leader", "the late member to lead")
    job.wait(late, lambda state: state.get("note") == "paused", "the pause")
    return job


@pytest.fixture
def borrowing(make_set):
    """The invoices, the paused build, and the only member that runs and has its index."""
    members = make_set(3)
    passive = members.followers()[0]
    wait_until(lambda: place(members, {passive: {"priority": 0}}), "the priority")
    invoices = Invoices(members, count=300)
    leader = members.leader()
    [late] = set(members.members) - {leader, passive}
    return invoices, pass_lead_to_late(invoices, leader, late, passive), passive


def check_writes(invoices):
    invoices.write_batch()
    taken = next(iter(invoices.model.values()))["serial"]
    with pytest.raises(DuplicateKeyError):
        invoices.collection.insert_one({"serial": taken})
    assert invoices.index_names(invoices.set.leader()) == set()


@pytest.mark.timed
def test_inserts_go_on_if_the_leader_dies_before_a_late_member_returns(make_set):
    members = make_set(3)
    leader, late, passive = members.members
    wait_until(lambda: place(members, {passive: {"priority": 0}}), "the priority")
    invoices = Invoices(members, count=2000)
    members.wait_until_caught_up()
    late.kill()
    job = wait_until(lambda: invoices.build(BY_SERIAL), "the build to begin")
    for member in (leader, passive):
        job.await_phase(member, "done")
    job.limit(1)  # The late member's build lasts, as a large one would.
    leader.kill()
    late.start()
    wait_until(late.jobs, "the late member to learn of the build")
    collection = members.new_client(timeoutMS=1000).shop.invoices
    # One that times out may still commit, so each has a key of its own.
    wait_until(
        lambda: collection.insert_one({"serial": str(time.time_ns())}), "an insert", timeout=10
    )


def test_inserts_go_on_if_only_a_member_with_priority_0_has_the_index(borrowing):
    invoices, job, _ = borrowing
    check_writes(invoices)
    longer = [{"$set": {"serial": {"$concat": ["$serial", "x"]}}}]
    assert invoices.collection.update_many({}, longer).modified_count == len(invoices.model)
    for document in invoices.model.values():
        document["serial"] += "x"
    check_writes(invoices)
    job.control("resume")
    invoices.check(BY_SERIAL)


def test_racing_writers_never_share_a_borrowed_key(borrowing):
    invoices, *_ = borrowing
    invoices.write_batch()
    owners = {}

    def take_and_return(writer):
        rng, taken = random.Random(writer), 0
        for number in range(60):
            document = {"_id": f"{writer}-{number}", "serial": rng.randrange(3)}
            try:
                invoices.collection.insert_one(document)
            except DuplicateKeyError:
                continue
            taken += 1
            assert owners.setdefault(document["serial"], writer) == writer
            assert invoices.collection.count_documents({"serial": document["serial"]}) == 1
            del owners[document["serial"]]
            invoices.collection.delete_one({"_id": document["_id"]})
        return taken

    with ThreadPoolExecutor(6) as pool:
        assert sum(pool.map(take_and_return, range(6))) > 3


@pytest.mark.parametrize("serials", [["no-0"], ["new", "new"]])
def test_a_transaction_learns_of_a_duplicate_at_once(borrowing, serials):
    invoices, *_ = borrowing

    def insert(session, serials):
        for serial in serials:
            invoices.collection.insert_one({"serial": serial}, session=session)

    with invoices.set.client.start_session() as session, pymongo.timeout(TIMEOUT):
        session.with_transaction(lambda session: insert(session, ["first", "second"]))
        with pytest.raises(DuplicateKeyError):
            session.with_transaction(lambda session: insert(session, serials))


def test_a_slow_member_holds_up_no_unique_build_beside_one_with_priority_0(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    slow, passive = members.start().followers()
    wait_until(lambda: place(members, {passive: {"priority": 0}}), "the priority")
    invoices = Invoices(members, count=2000)
    members.wait_until_caught_up()
    disks[slow].fail("hang", "store/generation-1/files")
    try:
        job = invoices.build(BY_SERIAL, rate=0)
        job.wait(members.leader(), lambda state: state["committed"], "the commit")
        assert invoices.index_names(slow) == set()
    finally:
        disks[slow].heal()
