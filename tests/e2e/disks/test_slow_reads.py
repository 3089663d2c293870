"""A request that waits for the disk holds up no other connection."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from replica_tools import FaultyDisk

DOCUMENTS = 40_000  # Several times the member's cache.


def test_requests_that_wait_for_the_disk_leave_the_only_network_thread(make_set):
    members = make_set(1, ["--threads", 1, "--cache-mb", 16], start=False)
    member = members.members[0]
    disk = FaultyDisk(member)
    members.start()
    cold = member.new_client(retryWrites=False).test.cold
    cold.insert_many({"_id": i, "n": i, "pad": os.urandom(1000)} for i in range(DOCUMENTS))
    member.stop()
    members.start()
    assert cold.find_one({"_id": DOCUMENTS - 1})["n"] == DOCUMENTS - 1

    def waiting():
        operations = member.client.admin.command("currentOp")["inprog"]
        return sum("cold" in operation["command"].values() for operation in operations)

    disk.fail("slow", "store")
    with ThreadPoolExecutor(4) as pool:
        try:
            found = pool.submit(cold.find_one, {"_id": 100})
            absent = pool.submit(cold.find_one, {"_id": {"$gt": 5000, "$lt": 5001}})
            counted = pool.submit(cold.count_documents, {"_id": {"$gte": 10_000}, "n": {"$gt": 0}})
            updated = pool.submit(cold.update_one, {"_id": 9000}, {"$inc": {"n": 1}})
            wait_until(lambda: waiting() == 4, "four requests to wait for the disk")
            assert cold.find_one({"_id": DOCUMENTS - 1})["n"] == DOCUMENTS - 1
        finally:
            disk.heal()
    assert found.result()["n"] == 100
    assert absent.result() is None
    assert counted.result() == DOCUMENTS - 10_000
    assert updated.result().modified_count == 1
    assert cold.find_one({"_id": 9000})["n"] == 9001
