"""On a disk that really fills, no write stops a member, and freeing data brings inserts back."""

import contextlib
import os
import random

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
