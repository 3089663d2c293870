"""Requests whose documents are not in memory."""

import os
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from pymongo.errors import DuplicateKeyError
from replica_tools import FaultyDisk

COUNT = 600


@pytest.mark.parametrize("form", [{}, {"storageFormat": 2, "clusterBy": "firm"}])
def test_documents_are_fetched_ahead_of_their_requests(make_set, form):
    members = make_set(1, start=False)
    (member,) = members.members
    port = members.reserve_port()
    member.flags = [*member.flags, "--http", f"127.0.0.1:{port}"]
    disk = FaultyDisk(member)
    db = members.start().client.test
    db.command("create", "cold", **form)
    # One to a block, or its neighbours would come with it.
    stored = [{"_id": i, "firm": i % 7, "pad": os.urandom(3500)} for i in range(3 * COUNT)]
    db.cold.insert_many(stored)
    member.stop()
    cold = members.start().new_client().test.cold
    disk.fail("drip", "store")

    for document in stored[::3]:
        named = {"_id": document["_id"]}
        if document["_id"] % 4 == 0:
            assert cold.find_one(named) == document
        elif document["_id"] % 4 == 1:
            assert cold.update_one(named, {"$set": {"n": 1}}).modified_count == 1
            assert cold.find_one(named) == document | {"n": 1}
        elif document["_id"] % 4 == 2:
            assert cold.find_one_and_update(named, {"$set": {"firm": 9}}) == document
        else:
            assert cold.delete_one(named).deleted_count == 1
            assert cold.find_one(named) is None
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
        fetched = re.search(r"^underway_early_fetches_total (\d+)", page.read().decode(), re.M)
    assert int(fetched[1]) > COUNT / 2


@pytest.mark.parametrize("built", [False, True])
def test_a_free_unique_key_needs_no_disk_and_a_taken_one_is_refused(make_set, built):
    members = make_set(1, start=False)
    (member,) = members.members
    disk = FaultyDisk(member)
    cold = members.start().client.test.cold
    keys = [os.urandom(20).hex() for _ in range(40_000)]
    if not built:
        cold.create_index([("key", -1)], unique=True)
    cold.insert_many({"_id": i, "key": [key, i]} for i, key in enumerate(keys))
    cold.create_index([("key", -1)], unique=True)
    member.stop()
    members.start().new_client().test.cold.delete_one({"_id": 1})
    member.stop()

    cold = members.start().new_client().test.cold
    for key in [*keys[::2000], *range(0, len(keys), 2000)]:
        with pytest.raises(DuplicateKeyError):
            cold.insert_one({"key": key})
    cold.insert_one({"key": keys[1]})
    disk.fail("slow", "store")
    with ThreadPoolExecutor(20) as pool:
        inserts = [pool.submit(cold.insert_one, {"key": key + "0"}) for key in keys[2:22]]
        try:
            # A filter is wrong about one key in a hundred.
            wait_until(lambda: sum(each.done() for each in inserts) >= 14, "inserts to pass")
        finally:
            disk.heal()
    assert all(each.result().acknowledged for each in inserts)
