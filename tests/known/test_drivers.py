"""Open bugs that are a driver's own."""

import pymongo
import pytest
from harness import wait_until
from known_bugs import known_bug
from pymongo import InsertOne, UpdateOne
from pymongo.monitoring import ConnectionPoolListener


def on_failed_check_out(action):
    ignored = [name for name in vars(ConnectionPoolListener) if not name.startswith("_")]
    events = dict.fromkeys(ignored, lambda *_: None)
    events["connection_check_out_failed"] = lambda *_: action()
    return type("Listener", (ConnectionPoolListener,), events)()


@pytest.mark.skipif(pymongo.version != "4.18.0", reason="a later driver may not have the bug")
@known_bug("KB351", "PyMongo skips part of a bulk write whose first attempt got no connection")
def test_a_bulk_write_that_is_retried_after_a_crash_runs_whole(make_set):
    members = make_set(1)
    member = members.leader()
    client = members.new_client(
        serverMonitoringMode="poll",
        heartbeatFrequencyMS=600_000,
        event_listeners=[on_failed_check_out(members.start)],
    )
    wait_until(lambda: client.topology_description.has_writable_server())
    member.kill()
    operations = [InsertOne({"_id": 1}), UpdateOne({"_id": 1}, {"$set": {"paid": True}})]
    assert client.shop.c.bulk_write(operations).modified_count == 1
