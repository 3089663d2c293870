"""Open bugs that are a driver's own."""

import ssl
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import wait_until
from known_bugs import known_bug
from locked_set import make_locked_set
from pymongo import InsertOne, UpdateOne
from pymongo.monitoring import ConnectionPoolListener


def on_failed_check_out(action):
    ignored = [name for name in vars(ConnectionPoolListener) if not name.startswith("_")]
    events = dict.fromkeys(ignored, lambda *_: None)
    events["connection_check_out_failed"] = lambda *_: action()
    return type("Listener", (ConnectionPoolListener,), events)()


@pytest.mark.skipif(pymongo.version != "4.18.0", reason="a later driver may not have the bug")
@known_bug("KB351", "PyMongo skips part of a bulk write whose first attempt got no connection")
@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_bulk_write_that_is_retried_after_a_crash_runs_whole(make_set, in_transaction):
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

    def write(session):
        return client.shop.c.bulk_write(operations, session=session)

    result = client.start_session().with_transaction(write) if in_transaction else write(None)
    assert result.modified_count == 1


@known_bug("KB16", "a PyMongo that ignores the labels of overload fails the writes that waited")
def test_writes_that_wait_for_a_connection_outlast_a_loss_of_the_lead(make_set):
    members = make_set(3)
    notes = members.new_client(maxPoolSize=3, maxAdaptiveRetries=0).shop.notes
    for _ in range(5):  # A freed connection races with the driver's marking of the member.
        notes.insert_one({})
        leader, followers = members.leader(), members.followers()
        with ThreadPoolExecutor(30) as pool:
            for follower in followers:
                follower.pause()
            writes = [pool.submit(notes.insert_one, {}) for _ in range(30)]
            wait_until(lambda old=leader: not old.hello()["isWritablePrimary"], "a step-down")
            for follower in followers:
                follower.resume()
        assert not [write.exception() for write in writes if write.exception()]


@pytest.mark.skipif(ssl.OPENSSL_VERSION_INFO < (3, 4), reason="this Python does not have the bug")
@known_bug("KB690", "Python reports a dead TLS connection's error again on a healthy one")
def test_a_write_over_tls_is_retried_after_the_leaders_death(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 3)
    client = members.new_client(serverMonitoringMode="poll", heartbeatFrequencyMS=60_000)
    notes = client.shop.notes
    notes.insert_one({})
    wait_until(lambda: len(client.secondaries) == 2)
    for _ in range(60):  # So that the retry finds a connection open.
        client.admin.command("ping", read_preference=pymongo.ReadPreference.SECONDARY)
    members.leader().kill()
    members.leader()
    try:
        notes.insert_one({})
    except pymongo.errors.AutoReconnect as error:
        raise AssertionError(error) from error
