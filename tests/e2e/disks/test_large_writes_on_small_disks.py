"""A write that the disks cannot hold is refused before it logs anything."""

import os
import subprocess

import pytest
from harness import underway, wait_until
from own_disk import OUT_OF_DISK_SPACE, fill, own_disk, refuses_inserts
from pymongo.collection import Collection
from pymongo.errors import OperationFailure
from replica_tools import FaultyDisk, await_log
from statement_tools import SMALL_ATOMIC, load, running


def assert_refused(write):
    with pytest.raises(OperationFailure) as refusal:
        write()
    assert refusal.value.code == OUT_OF_DISK_SPACE


def await_measurement(member):
    """An idle leader logs its clock about once a second, and measures its disk more often."""

    def applied():
        return member.client.admin.command("replSetGetStatus")["applied"]

    ticked = applied() + 2
    wait_until(lambda: applied() >= ticked, "the clock to tick")


def test_an_update_that_would_overrun_the_disk_changes_nothing(make_set):
    members = make_set(1, start=False)
    [member] = members.members
    with own_disk(member, 110):
        invoices = members.start().client.shop.invoices
        invoices.insert_many({"_id": i} for i in range(400))
        await_measurement(member)
        change = {"$set": {"logo": os.urandom(100_000)}}
        assert_refused(lambda: invoices.update_many({}, change))
        assert invoices.count_documents({"logo": None}) == 400
        assert invoices.update_many({"_id": {"$lt": 10}}, change).modified_count == 10


def test_a_follower_waits_with_a_large_change_that_it_could_not_flush(make_set):
    members = make_set(3, ["--cache-mb", 16], start=False)
    small = members.members[2]
    with own_disk(small, 700):
        members.start()
        if members.leader() is small:
            small.client.admin.command("replSetStepDown", 600)
        invoices = members.client.shop.invoices
        invoices.insert_many({"_id": i} for i in range(400))
        members.wait_until_caught_up()
        other = small.dir / "other"
        with other.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, 592 << 20)
        invoices.update_many({}, {"$set": {"logo": os.urandom(100_000)}})
        await_measurement(members.leader())
        other.unlink()
        assert small.running
        members.wait_until_caught_up()


def test_a_delete_whose_images_do_not_fit_is_refused_and_a_smaller_one_runs(make_set):
    members = make_set(1, ["--cache-mb", 16], start=False)
    [member] = members.members
    with own_disk(member, 600):
        shop = members.start().client.shop
        shop.create_collection("scans", changeStreamPreAndPostImages={"enabled": True})
        shop.scans.insert_many({"_id": i, "pdf": os.urandom(50_000)} for i in range(800))
        member.stop()
        members.start()
        fill(member.dir / "other")
        shop = member.client.shop
        wait_until(lambda: refuses_inserts(shop.scans), "a refusal")
        assert_refused(lambda: shop.scans.delete_many({}))
        wait_until(lambda: shop.scans.delete_many({"_id": {"$lt": 4}}).deleted_count == 4)
        shop.scans.drop()


@pytest.mark.parametrize("delete", [Collection.delete_one, Collection.delete_many])
def test_one_large_document_with_images_can_be_deleted_from_a_full_disk(make_set, delete):
    members = make_set(1, ["--cache-mb", 16], start=False)
    [member] = members.members
    with own_disk(member, 500):
        shop = members.start().client.shop
        shop.create_collection("scans", changeStreamPreAndPostImages={"enabled": True})
        sizes = [3_000_000] + [40_000] * 1000
        shop.scans.insert_many({"_id": i, "pdf": os.urandom(n)} for i, n in enumerate(sizes))
        member.stop()
        members.start()
        fill(member.dir / "other")
        shop = member.client.shop
        wait_until(lambda: refuses_inserts(shop.scans), "a refusal")
        which = {"_id": 0 if delete is Collection.delete_one else {"$lt": 1}}
        wait_until(lambda: delete(shop.scans, which).deleted_count, "the delete to pass")


@pytest.fixture
def lone(make_set):
    members = make_set(1, SMALL_ATOMIC, start=False)
    disk = FaultyDisk(members.members[0])
    shop = members.start().client.shop
    load(shop.c)

    def fill_disk():
        disk.fail("tiny", "")
        wait_until(lambda: refuses_inserts(shop.other), "a refusal")

    return members, shop, fill_disk


def test_every_kind_of_write_gets_the_same_refusal(lone):
    members, shop, fill_disk = lone
    with members.client.start_session() as session:
        session.start_transaction()
        shop.c.insert_one({"_id": "late"}, session=session)
        fill_disk()
        assert_refused(session.commit_transaction)
    assert shop.c.find_one("late") is None
    assert_refused(lambda: shop.c.find_one_and_update({"_id": 1}, {"$inc": {"n": 1}}))
    assert_refused(lambda: shop.c.aggregate([{"$limit": 1}, {"$merge": "other"}]))
    assert_refused(lambda: shop.c.aggregate([{"$limit": 1}, {"$out": "other"}]))


@pytest.mark.parametrize("end", ["abort", "drop"])
def test_a_statement_job_that_waits_for_space_can_be_ended(lone, end):
    members, shop, fill_disk = lone
    flags = ("--docs-per-second", 1, "--no-wait", "--uri", members.uri)
    underway("update", "shop.c", "{}", '{"$set": {"n": 1}}', *flags)
    fill_disk()
    if end == "drop":
        shop.c.drop()
    else:
        underway("jobs", "abort", running(members.leader())["id"], "--uri", members.uri, timeout=60)
    wait_until(lambda: not running(members.leader()), "the job to end")


def test_a_delete_job_whose_sort_has_no_room_walks_by_id(lone):
    _, shop, fill_disk = lone
    shop.long_ids.create_index("n")
    shop.long_ids.insert_many({"_id": f"{i}".ljust(8000, "x"), "n": i % 7} for i in range(7000))
    fill_disk()
    deleted = shop.long_ids.delete_many({"n": {"$gte": 0}}, hint="n_1", comment="runAsJob")
    assert deleted.deleted_count == 7000


def test_a_member_that_is_behind_waits_for_the_room_of_large_index_entries(make_set):
    members = make_set(3, ["--cache-mb", 16], start=False)
    small = members.members[2]
    with own_disk(small, 60):
        members.start().client.shop.c.create_index(["tags", "title"])
        members.wait_until_caught_up()
        small.stop()
        for _ in range(50):  # Each has 11 KB, and 2 MB of entries.
            tags = [int.from_bytes(os.urandom(3), "big") for _ in range(1000)]
            members.client.shop.c.insert_one({"tags": tags, "title": os.urandom(1000).hex()})
        small.start()
        await_log(small, "No space left")  # For a compaction, which can be put off.
        await_measurement(members.leader())
        subprocess.run(["mount", "-o", "remount,size=500m", small.dir], check=True)
        assert small.running and "takes no more changes" not in small.log()
        members.wait_until_caught_up()
