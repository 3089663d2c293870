"""A follower's read by _id waits only for the unapplied writes that could change it."""

import os

import pytest
from harness import wait_until
from pymongo.errors import PyMongoError
from replica_tools import FaultyDisk

ANY_CASE = {"locale": "en", "strength": 2}


def test_a_follower_that_cannot_apply_answers_what_it_can_and_nothing_old(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start().client.test.command("create", "large", storageFormat=2, clusterBy="firm")
    members.client.test.large.insert_one({"_id": 0, "firm": 1, "pad": os.urandom(200_000)})
    members.wait_until_caught_up()
    for member in members.members:
        member.stop()
    db = members.start().client.test
    db.create_collection("any_case", collation=ANY_CASE)
    db.any_case.insert_one({"_id": "A", "n": 0})
    db.plain.insert_many({"_id": i, "n": 0} for i in [1, 2, 3, "A"])
    members.wait_until_caught_up()
    follower = members.followers()[0]
    direct = follower.new_client(retryReads=False).test

    def find(collection, wanted, **more):
        command = {"find": collection, "filter": wanted, "maxTimeMS": 300, **more}
        command["readConcern"] = {"afterClusterTime": session.operation_time}
        # On a direct connection the driver would ask for a leader read.
        reply = direct.command(command | {"$readPreference": {"mode": "nearest"}})
        assert reply["operationTime"] >= session.operation_time
        return reply["cursor"]["firstBatch"]

    def assert_waits(collection, wanted, **more):
        with pytest.raises(PyMongoError) as failure:
            find(collection, wanted, **more)
        assert failure.value.details["codeName"] in ("MaxTimeMSExpired", "NotPrimaryOrSecondary")

    with db.client.start_session() as session:
        # Apply must read a large document to move it to another firm, and hangs there.
        disks[follower].fail("slow", "store")
        try:
            db.large.update_one({"_id": 0}, {"$inc": {"firm": 1}})
            db.plain.update_one({"_id": 1}, {"$inc": {"n": 1}})
            db.plain.update_one({"_id": "A"}, {"$inc": {"n": 1}})
            db.plain.delete_one({"_id": 2})
            db.plain.insert_one({"_id": 4})
            db.any_case.update_one({"_id": "A"}, {"$inc": {"n": 1}}, session=session)
            assert wait_until(lambda: find("plain", {"_id": 3})) == [{"_id": 3, "n": 0}]
            assert wait_until(lambda: [find("plain", {"_id": 5})]) == [[]]
            for touched in (1, 1.0, 2, 4, "A", {"$in": [1, 3]}):
                assert_waits("plain", {"_id": touched})
            assert_waits("plain", {"n": 1})
            assert_waits("plain", {"_id": "a"}, collation=ANY_CASE)
            assert_waits("any_case", {"_id": "a"})
            db.plain.drop(session=session)
            assert_waits("plain", {"_id": 3})
        finally:
            disks[follower].heal()
        assert wait_until(lambda: find("any_case", {"_id": "a"})) == [{"_id": "A", "n": 1}]
        assert wait_until(lambda: [find("plain", {"_id": 3})]) == [[]]
