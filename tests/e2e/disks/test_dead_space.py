"""A member that lacks space frees its dead data, and ends the snapshots that keep it."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from limits.test_short_requests import NEVER
from own_disk import fill, own_disk, refuses_inserts, table_bytes
from pymongo.errors import CursorNotFound, OperationFailure
from replica_tools import FaultyDisk, await_note
from statement_tools import SMALL_ATOMIC, running

COUNT, SIZE = 100, 100_000
STORED = COUNT * SIZE


def scans(count=COUNT):
    return [{"_id": i, "pdf": os.urandom(SIZE)} for i in range(count)]


@pytest.fixture
def loaded(make_set):
    """A lone member whose `shop.scans` is in tables, and its disk."""
    members = make_set(1, SMALL_ATOMIC, start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    members.start().client.shop.scans.insert_many(scans())
    member.stop()
    members.start()
    return member, disk


def shrink(collection):
    for i in range(COUNT):
        collection.update_one({"_id": i}, {"$unset": {"pdf": 1}})


def await_freed(member):
    wait_until(lambda: table_bytes(member) < STORED / 4, "space to be freed")


def test_old_versions_of_documents_that_became_smaller_are_freed(loaded):
    member, disk = loaded
    shrink(member.client.shop.scans)
    disk.fail("tiny", "")
    await_freed(member)
    assert list(member.client.shop.scans.find()) == [{"_id": i} for i in range(COUNT)]


@pytest.mark.parametrize("change", [shrink, lambda collection: collection.drop()])
def test_snapshots_and_cursors_end_once_they_keep_a_disk_full(loaded, change):
    member, disk = loaded
    collection = member.client.shop.scans
    with member.client.start_session(snapshot=True) as session:
        collection.find_one(session=session)
        cursor = collection.find(batch_size=2)
        next(cursor)
        change(collection)
        assert "pdf" in collection.find_one(session=session)
        disk.fail("tiny", "")
        await_freed(member)
        with pytest.raises(OperationFailure) as ended:
            collection.find_one(session=session)
        assert ended.value.code == 239
        with pytest.raises(CursorNotFound):
            list(cursor)


def test_a_transaction_ends_once_it_keeps_a_disk_full(loaded):
    member, disk = loaded
    collection = member.set.client.shop.scans
    with member.set.client.start_session() as session:
        session.start_transaction()
        collection.find_one(session=session)
        shrink(collection)
        disk.fail("tiny", "")
        await_freed(member)
        assert "that kept old data were ended" in member.log()  # And not by its lifetime.
        with pytest.raises(OperationFailure) as ended:
            collection.find_one(session=session)
        assert ended.value.has_error_label("TransientTransactionError")


@pytest.mark.parametrize("last", [{"$count": "n"}, {"$merge": "sums"}], ids=["read", "merge"])
def test_a_running_pipeline_ends_once_it_keeps_a_disk_full(loaded, last):
    member, disk = loaded
    shop = member.client.shop
    shop.rows.insert_many({"_id": i} for i in range(20_000))
    with ThreadPoolExecutor(1) as pool:
        report = pool.submit(shop.rows.aggregate, [{"$match": NEVER}, last], maxTimeMS=100_000)
        listed = {"currentOp": 1, "command.aggregate": "rows", "secs_running": {"$gt": 0}}
        wait_until(lambda: member.client.admin.command(listed)["inprog"], "the pipeline")
        shrink(shop.scans)
        disk.fail("tiny", "")
        await_freed(member)
        assert "interrupted" in str(report.exception())


def test_a_statement_job_that_waits_for_space_keeps_none(loaded):
    member, disk = loaded
    shop = member.client.shop
    shop.rows.insert_many({"pad": "x" * 1000} for _ in range(2000))
    flags = ("--docs-per-second", 1, "--no-wait", "--uri", member.set.uri)
    underway("update", "shop.rows", "{}", '{"$set": {"n": 1}}', *flags)
    disk.fail("tiny", "")
    shop.scans.delete_many({})
    await_freed(member)
    wait_until(lambda: running(member).get("note") == "waiting for disk space", "the note")


def test_a_drop_frees_a_disk_that_has_no_room_to_rewrite_what_stays(make_set):
    members = make_set(1, ["--cache-mb", 32], start=False)
    [member] = members.members
    with own_disk(member, 1000):
        shop = members.start().client.shop
        for kept, dropped in zip(scans(400), scans(400), strict=True):
            shop.kept.insert_one(kept)
            shop.dropped.insert_one(dropped)
        member.stop()
        members.start()
        fill(member.dir / "other")
        await_note(member, "nearly full")
        fill(member.dir / "other")
        shop = member.client.shop
        shop.dropped.drop()
        wait_until(lambda: table_bytes(member) < 480 * SIZE, "space to be freed")
        assert shop.kept.count_documents({"pdf": {"$exists": True}}) == 400
        (member.dir / "other").unlink()
        wait_until(lambda: not refuses_inserts(shop.kept), "an insert")
