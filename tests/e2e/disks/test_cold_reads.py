"""Requests whose documents are not in memory."""

import os
import re
import urllib.request

import pytest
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
