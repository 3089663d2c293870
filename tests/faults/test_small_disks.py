"""On a disk that really fills, no write stops a member, and freeing data brings inserts back."""

import contextlib
import functools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from own_disk import OUT_OF_DISK_SPACE, own_disk, refuses_inserts
from pymongo.errors import OperationFailure

SIZE = 200_000


def is_taken(write):
    try:
        write()
    except OperationFailure as error:
        # A write that only waits for the room of others can time out too.
        if error.code != OUT_OF_DISK_SPACE and "waiting for disk space" not in str(error):
            raise
        return False
    return True


def fill_disk(scans, rng, cursors):
    """It leaves a cursor open after each write."""

    def put(session=None):
        scans.insert_one({"firm": rng.randrange(4), "pdf": os.urandom(SIZE)}, session=session)

    def transact():
        with scans.database.client.start_session() as session:
            session.with_transaction(lambda session: [put(session) for _ in range(10)])

    def rewrite():
        scans.update_many({"firm": rng.randrange(4)}, {"$set": {"pdf": os.urandom(SIZE)}})

    refusals = 0
    while refusals < 3:
        is_taken(rng.choice([put, put, transact, transact, transact, rewrite]))
        next(cursors.enter_context(scans.find({}, {"_id": 1}, batch_size=2)), None)
        refusals += refuses_inserts(scans)
    return cursors


def delete_each(scans):
    while scans.find_one({}, {"_id": 1}):
        wait_until(lambda: is_taken(lambda: scans.find_one_and_delete({})), "a delete")


@pytest.mark.parametrize("free", [delete_each, lambda scans: scans.drop()], ids=["delete", "drop"])
def test_a_set_that_its_writes_have_filled_frees_itself(make_set, free):
    members = make_set(1, ["--cache-mb", 32], start=False)
    [member] = members.members
    with own_disk(member, 200), contextlib.ExitStack() as cursors:
        shop = members.start().client.shop
        shop.create_collection("scans", changeStreamPreAndPostImages={"enabled": True})
        rng = random.Random(1)
        for _ in range(3):
            fill_disk(shop.scans, rng, cursors)
            free(shop.scans)
            wait_until(lambda: is_taken(lambda: shop.other.insert_one({})), "an insert")
        assert member.running


@pytest.mark.parametrize("free", ["delete", "drop"])
def test_a_set_that_index_entries_fill_beside_a_crash_loses_nothing_and_frees_itself(
    make_set, free
):
    """The log shows a two hundredth of what these inserts take, and one member is far behind."""
    members = make_set(3, ["--cache-mb", 16], start=False)
    with contextlib.ExitStack() as disks:
        for member in members.members:
            disks.enter_context(own_disk(member, 150))
        shop = members.start().client.shop
        shop.tagged.create_index(["tags", "title"])

        def insert_until_refused(client):
            rng, stored = random.Random(client), []
            while True:
                tags = [rng.getrandbits(30) for _ in range(1000)]
                document = {"tags": tags, "title": rng.randbytes(1000).hex()}
                if not is_taken(functools.partial(shop.tagged.insert_one, document)):
                    return stored
                stored.append(document["_id"])

        late = members.followers()[0]
        late.kill()
        with ThreadPoolExecutor(40) as pool:
            stored = sorted(
                key for keys in pool.map(insert_until_refused, range(40)) for key in keys
            )
        late.start()
        members.wait_until_caught_up()
        assert stored
        for member in members.members:
            assert sorted(member.client.shop.tagged.distinct("_id")) == stored
        if free == "drop":
            shop.tagged.drop()
        else:
            for key in stored:
                delete = functools.partial(shop.tagged.delete_one, {"_id": key})
                wait_until(functools.partial(is_taken, delete), "a delete")
        wait_until(lambda: is_taken(lambda: shop.other.insert_one({})), "an insert")
        members.wait_until_caught_up()
