"""A long statement ends, though its collection's definition keeps changing."""

import contextlib
import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import TIMEOUT, wait_until
from pymongo.errors import ExecutionTimeout
from refusals import refused
from statement_tools import load, slow_one

DOCUMENTS = 30_000


def fail_a_build(db, _):
    with refused(11000):
        db.c.create_index("email", unique=True)


def change_a_period(db, number):
    db.command("collMod", "c", index={"name": "at_1", "expireAfterSeconds": number + 1})


@pytest.mark.parametrize("change", [fail_a_build, change_a_period])
def test_an_update_of_many_ends_and_fails_no_change(db, change):
    db.c.insert_many({"_id": n, "email": n // 2, "n": 0} for n in range(DOCUMENTS))
    db.c.create_index("at", expireAfterSeconds=0)
    stop, changes = threading.Event(), []

    def keep_changing():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            changes.append(change(db, number))

    slowly = {"$size": {"$map": {"input": {"$range": [0, {"$add": ["$n", 200]}]}, "in": "$$this"}}}
    with ThreadPoolExecutor() as pool:
        changer = pool.submit(keep_changing)
        try:
            wait_until(lambda: changes, "a change")
            with pymongo.timeout(TIMEOUT):
                assert db.c.update_many({}, [{"$set": {"n": slowly}}]).modified_count == DOCUMENTS
        finally:
            stop.set()
        changer.result()
    assert db.c.count_documents({"n": 200}) == DOCUMENTS


@contextlib.contextmanager
def holding_changes(db, name="c"):
    """A statement on `name` holds changes back. On leaving, it has been over for a second."""
    slow = {"$expr": {"$lt": [slow_one(load(db[name]), seconds=4), 0]}}
    numbers = itertools.count()

    def is_held_back():
        try:
            db.command("collMod", name, validator={"v": {"$ne": next(numbers)}}, maxTimeMS=500)
        except ExecutionTimeout:
            return True

    with ThreadPoolExecutor() as pool:
        statement = pool.submit(db[name].update_many, slow, {"$set": {"x": 1}})
        wait_until(is_held_back, "the hold", interval=0.25)
        yield
        statement.exception()
    time.sleep(1)


@pytest.mark.timed
def test_a_held_change_that_has_timed_out_does_not_follow_a_drop(db):
    """KB1584"""
    with holding_changes(db):
        with pytest.raises(ExecutionTimeout):
            db.command(
                "createIndexes", "c", indexes=[{"key": {"k": 1}, "name": "k"}], maxTimeMS=500
            )
        db.c.drop()
    assert db.list_collection_names() == []


@pytest.mark.timed
def test_a_held_preparation_that_has_timed_out_does_not_follow_its_withdrawal(db):
    """KB1659"""
    db.c.create_index("k", name="k", sparse=True)
    with holding_changes(db):
        with pytest.raises(ExecutionTimeout):
            db.command("collMod", "c", index={"name": "k", "prepareUnique": True}, maxTimeMS=500)
        db.command("collMod", "c", index={"name": "k", "prepareUnique": False})
    db.c.insert_many([{"k": -1}, {"k": -1}])
    assert db.c.count_documents({"k": -1}) == 2


@pytest.mark.timed
def test_a_held_build_of_an_out_that_has_timed_out_does_not_follow_its_drop(db):
    """KB1659. The build would create the unfinished result again, and nothing would drop that."""
    db.target.create_index("k")
    slow = {"$group": {"_id": 0, "n": {"$min": slow_one(load(db.source), seconds=2)}}}

    def unfinished():
        return [name for name in db.list_collection_names() if "underway_out" in name]

    with ThreadPoolExecutor() as pool:
        out = pool.submit(db.source.aggregate, [slow, {"$out": "target"}])
        [earlier] = wait_until(unfinished, "the first $out", interval=0.01)
        out.result()
    # A hold is by name. A result is named for its id, which is the second after this probe's.
    [probe] = db.list_collections(filter={"name": db.create_collection("probe").name})
    number = int.from_bytes(probe["info"]["uuid"][8:]) + 2
    name = re.sub("[0-9a-f]{16}", f"{number:016x}", earlier, count=1)
    with holding_changes(db, name):
        db[name].drop()
        with refused(50):
            db.source.aggregate([{"$limit": 1}, {"$out": "target"}], maxTimeMS=500)
    assert not unfinished()
