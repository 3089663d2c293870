"""A write in a long search does not keep a full disk from being freed."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from limits.test_costly_entries import processor_seconds
from own_disk import OUT_OF_DISK_SPACE, own_disk, refuses_inserts
from pymongo.errors import OperationFailure
from statement_tools import AS_JOB, SMALL_ATOMIC

SLOW = {"$sum": {"$range": [0, {"$add": [200_000, "$_id"]}]}}
NEVER = {"$expr": {"$lt": [SLOW, 0]}}
INTERRUPTED = 11601


@pytest.fixture
def members(make_set):
    members = make_set(1, SMALL_ATOMIC, start=False)
    with own_disk(members.members[0], 500):
        shop = members.start().client.shop
        shop.c.insert_many({"_id": i} for i in range(50_000))
        for _ in range(60):
            shop.scans.insert_one({"page": os.urandom(1 << 20)})
        yield members


@contextlib.contextmanager
def beside_dead_data(members, request):
    """Runs `request` at a snapshot that sees data which is then deleted."""

    def is_running():
        listed = members.client.admin.command("currentOp")["inprog"]
        return any("c" in each["command"].values() for each in listed)

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(request, members.new_client(retryWrites=False).shop.c)
        try:
            wait_until(is_running, "the request")
            before = processor_seconds(members.members[0])
            wait_until(lambda: processor_seconds(members.members[0]) > before + 3, "its search")
            members.client.shop.scans.delete_many({})
            yield running
        finally:
            members.members[0].kill()


def fill_until(shop, condition):
    def fill():
        with contextlib.suppress(OperationFailure):
            shop.more.insert_many({"page": os.urandom(1 << 20)} for _ in range(4))
        return condition()

    wait_until(fill, "the end of the search")


def merge(collection):
    stages = [{"$group": {"_id": 0, "n": {"$sum": SLOW}}}, {"$merge": "t"}]
    collection.aggregate(stages, **AS_JOB)


def delete(collection):
    collection.delete_many(NEVER)


def update_that_is_no_job_yet(collection):
    first = {"$expr": {"$or": [{"$lt": ["$_id", 3]}, NEVER["$expr"]]}}
    collection.update_many(first, {"$set": {"note": 1}}, **AS_JOB)


@pytest.mark.parametrize(
    "write, code",
    [(merge, OUT_OF_DISK_SPACE), (delete, INTERRUPTED), (update_that_is_no_job_yet, INTERRUPTED)],
)
def test_a_write_that_has_changed_nothing_fails(members, write, code):
    """KB1656, KB1657"""
    shop = members.client.shop
    with beside_dead_data(members, write) as running:
        fill_until(shop, running.done)
        assert running.exception().code == code
        assert shop.t.count_documents({}) == 0
        assert shop.c.count_documents({"note": 1}) == 0
        wait_until(lambda: not refuses_inserts(shop.other), "room")


def test_a_job_searches_again(members):
    """KB1657"""
    shop = members.client.shop
    some = {"$expr": {"$or": [{"$lt": ["$_id", 3000]}, NEVER["$expr"]]}}
    change = {"$set": {"note": "x" * 2000}}  # Too much for one atomic write.
    with beside_dead_data(members, lambda c: c.update_many(some, change, **AS_JOB)) as running:
        fill_until(shop, lambda: "will try again" in members.members[0].log())
        wait_until(lambda: not refuses_inserts(shop.other), "room")
        shop.c.insert_one({"_id": -1})
        assert not running.done()
