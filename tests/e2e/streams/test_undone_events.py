"""A member that a force left out is added again with its directory."""

import contextlib
import time

from harness import underway, wait_until
from pymongo.errors import OperationFailure, PyMongoError
from replica_tools import FaultyDisk, reconfigure


def test_a_stream_gives_no_change_that_a_force_has_undone(make_set):
    members = make_set(3)
    returning, reader, survivor = members.members
    orders = members.client.shop.orders
    orders.create_index("number", unique=True)  # So that an emptied member copies a store.
    with orders.watch() as stream:
        stages = [{"$changeStream": {"resumeAfter": stream.resume_token}}]
    members.client.shop.other.insert_one({})
    members.wait_until_caught_up()
    survivor.stop()
    for number in range(20):
        orders.insert_one({"number": number, "history": "undone"})
    members.wait_until_caught_up()
    returning.stop()
    reader.kill()
    reader.wipe()
    survivor.start()
    wait_until(lambda: reconfigure(survivor, [survivor], force=True), "the force")
    members.leader()
    for number in range(40):
        survivor.client.shop.orders.insert_one({"number": number, "history": "kept"})
    reader.start()
    underway("member", "add", reader.address, "--uri", members.uri)
    survivor.kill()
    survivor.wipe()
    survivor.start()
    survivor.wait_until_serving()
    reader.wait_until_serving()

    def read():
        reply = reader.client.shop.command("aggregate", "orders", pipeline=stages, cursor={})
        return [event["fullDocument"]["history"] for event in reply["cursor"]["firstBatch"]]

    def is_lost():
        try:
            assert "undone" not in read()
        except OperationFailure as error:
            return error.code == 286

    wait_until(is_lost, "the history to be gone")
    FaultyDisk(returning).fail("hang", "incoming")  # Its copy lasts, as a large one would.
    returning.start()
    joining = {returning: {"votes": 0, "priority": 0}}
    members.renew_client()
    wait_until(lambda: reconfigure(members, [survivor, reader, returning], joining), "the addition")
    end = time.monotonic() + 15
    while time.monotonic() < end:
        with contextlib.suppress(PyMongoError):
            assert "undone" not in read()
