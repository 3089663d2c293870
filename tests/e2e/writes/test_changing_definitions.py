"""A long statement ends, though its collection's definition keeps changing."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import TIMEOUT, wait_until
from refusals import refused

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
