"""What a write makes the leader hold is counted, however small the request."""

import re
import tarfile
from pathlib import Path

import bson
import pytest
from harness import underway, wait_until
from job_tools import make_leader
from old_directories import FIXTURES, FLAGS, at_its_name
from raw_wire import ask
from refusals import refused
from replica_tools import FaultyDisk
from transaction_tools import RawTransaction, insert

OVERLOADED, DUPLICATE, TOO_LARGE = 262, 11000, 10334
MAX_MESSAGE_BYTES = 48_000_000
# With no limit on the cluster key, its index entries take 300 MB, of the 64 MiB allowed.
LONG_FIRM = {"serial": "long", "firm": "x" * 100_000, "tags": list(range(3000))}


def peak_mib(member):
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) >> 10


def test_a_long_cluster_value_is_bounded_in_a_copy_of_the_first_release(make_set):
    members = make_set(1, FLAGS, start=False)
    with tarfile.open(FIXTURES / "format-2-first-version.tar.xz") as archive:
        archive.extractall(members.root, filter="data")
    member = members.start().members[0]
    invoices = member.client.shop.invoices
    wait_until(lambda: invoices.insert_one({"serial": "short"}), "a write")
    with refused(naming="index entries"):
        invoices.insert_one(dict(LONG_FIRM))


def test_a_long_cluster_value_is_bounded_if_only_a_follower_has_such_a_copy(make_set):
    members = make_set(3, start=False)
    old, *others = members.members
    with tarfile.open(FIXTURES / "format-2-first-version.tar.xz") as archive:
        archive.extractall(members.root, filter="data")

    def verdict():
        make_leader(members, others[0])
        reply = others[0].client.shop.command("insert", "invoices", documents=[LONG_FIRM])
        return "inserted" if reply["n"] else reply["writeErrors"][0]["errmsg"]

    def migrate(field):
        wait_until(
            lambda: members.client.shop.command("migrate", "invoices", to=2, clusterBy=field)
        )
        members.wait_until_caught_up()
        wait_until(lambda: not any(each.jobs() for each in members.running()), "the migration")

    with at_its_name(old):
        for member in members.members:
            member.start()
        old.wait_until_serving()
        for member in others:
            underway("member", "add", member.address, "--uri", members.uri)
        [paused] = old.jobs()
        members.client.admin.command("controlJob", paused["id"], action="abort")
        old.stop()  # It misses a migration and its reversal, and so keeps its copy.
        migrate("serial")
        migrate("firm")
        assert "index entries" in wait_until(verdict)
        others[0].restart()  # It has not heard from that member now.
        assert "index entries" in wait_until(verdict)
        # With room, it could do the first migration before its replay reaches the reversal.
        disk = FaultyDisk(old)
        disk.fail("tiny", "")
        members.start().wait_until_caught_up()
        assert "index entries" in wait_until(verdict)
        disk.heal()

        migrate("serial")
        migrate("firm")
        wait_until(lambda: "index entries" not in verdict(), "the refusal to end")
        assert members.client.shop.invoices.count_documents({"serial": "long"}) == 1


def test_a_batch_keeps_only_its_first_errors_whole(make_set):
    member = make_set(1).leader()
    names = [f"f{i}" + "x" * 1500 for i in range(31)]
    member.client.test.c.create_index([*names, "n"], unique=True, name="u")
    member.client.test.c.insert_many({"_id": i, "n": i} for i in (0, 1))
    updates = [{"q": {"_id": 1}, "u": {"$set": {"n": 0}}}] * 25_000
    batch = {"update": "c", "ordered": False, "updates": updates}
    before = peak_mib(member)
    assert [error["code"] for error in ask(member, batch)["writeErrors"]] == [DUPLICATE] * 25_000
    assert peak_mib(member) - before < 800  # Whole, they take 1.2 GB.


def test_a_batch_stops_once_its_upserted_ids_fill_a_reply(make_set):
    member = make_set(1).leader()
    unique = {"$concat": ["$$long", {"$toString": {"$rand": {}}}]}
    updates = [{"q": {"_id": {"$lt": 0}}, "u": [{"$set": {"_id": unique}}], "upsert": True}] * 7000
    reply = ask(member, {"update": "c", "updates": updates, "let": {"long": "x" * 8000}})
    assert [error["code"] for error in reply.get("writeErrors", [])] == [TOO_LARGE]
    assert member.client.test.c.count_documents({}) == reply["n"] > 5000
    assert len(bson.encode(reply)) < MAX_MESSAGE_BYTES


@pytest.mark.timed  # The first transaction ends after a minute.
def test_each_document_of_an_open_transaction_counts_with_its_lock(make_set):
    member = make_set(1).leader()
    for number in range(5):
        ids = range(number * 100_000, (number + 1) * 100_000)
        if RawTransaction().start(member, insert("c", *ids)).get("code") == OVERLOADED:
            break
    else:
        raise AssertionError("half a million documents, of 300 MB, are held")
    assert number > 1
