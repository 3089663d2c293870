"""Open bugs that are a driver's own."""

import functools
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import wait_until
from known_bugs import known_bug
from locked_set import make_locked_set
from pymongo import InsertOne, UpdateOne
from pymongo.monitoring import CommandListener, ConnectionPoolListener


def on_failed_check_out(action):
    ignored = [name for name in vars(ConnectionPoolListener) if not name.startswith("_")]
    events = dict.fromkeys(ignored, lambda *_: None)
    once = functools.cache(action)  # The client's closing fails a check-out too.
    events["connection_check_out_failed"] = lambda *_: once()
    return type("Listener", (ConnectionPoolListener,), events)()


ON_4_18 = pytest.mark.skipif(
    pymongo.version_tuple[:2] != (4, 18), reason="a later driver may not have the bug"
)
MIXED = [InsertOne({"_id": 1}), UpdateOne({"_id": 1}, {"$set": {"paid": True}})]


def bulk_write_after_a_crash(members, operations, in_transaction, listeners=()):
    member = members.leader()
    client = members.new_client(
        serverMonitoringMode="poll",
        heartbeatFrequencyMS=600_000,
        event_listeners=[on_failed_check_out(members.start), *listeners],
    )
    wait_until(lambda: client.topology_description.has_writable_server())
    member.kill()

    def write(session):
        return client.shop.c.bulk_write(operations, session=session)

    return client.start_session().with_transaction(write) if in_transaction else write(None)


@ON_4_18
@known_bug("KB351", "PyMongo skips part of a bulk write whose first attempt got no connection")
@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_bulk_write_that_is_retried_after_a_crash_runs_whole(make_set, in_transaction):
    assert bulk_write_after_a_crash(make_set(1), MIXED, in_transaction).modified_count == 1


class Commands(CommandListener):
    """What a client sends, without the values of session ids and cluster times."""

    def __init__(self):
        self.sent = []

    def started(self, event):
        fields = event.command.items()
        self.sent.append([(k, None if k in ("lsid", "$clusterTime") else v) for k, v in fields])

    def succeeded(self, event):
        pass

    failed = succeeded


@ON_4_18
@pytest.mark.parametrize("in_transaction", [False, True])
def test_such_a_bulk_write_sends_the_commands_of_a_shorter_one(make_set, in_transaction):
    struck, sound = Commands(), Commands()
    bulk_write_after_a_crash(make_set(1), MIXED, in_transaction, [struck])
    bulk_write_after_a_crash(make_set(1), MIXED[:1], in_transaction, [sound])
    assert struck.sent == sound.sent != []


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


@ON_4_18
@known_bug("KB1210", "PyMongo waits for a stream's dead member, though it knows the new leader")
def test_a_stream_resumes_at_once_if_its_member_died_between_two_batches(make_set):
    members, patience = make_set(3), 5
    client = members.new_client(serverSelectionTimeoutMS=patience * 1000)
    stream = wait_until(client.shop.notes.watch, "the stream to open")
    [member] = [member for member in members.members if member.port == client.primary[1]]
    member.kill()
    wait_until(lambda: client.primary not in (None, ("127.0.0.1", member.port)), "a new leader")
    members.client.shop.notes.insert_one({})
    began = time.monotonic()
    next(stream)
    assert time.monotonic() - began < patience
