"""A transaction begins once, on a confirmed snapshot, and runs its commands one at a time."""

import contextlib
import select
import time

import pytest
from bson import Timestamp
from harness import wait_until
from pymongo import InsertOne, UpdateOne, monitoring
from pymongo.errors import PyMongoError
from raw_wire import Raw, ask, message
from refusals import refused
from replica_tools import FaultyDisk
from transaction_tools import TRANSIENT, RawTransaction, insert, no_room_for_large_messages

WRITE_CONFLICT, STARTED_TWICE, NO_SUCH_TRANSACTION, UNKNOWN_OUTCOME = 112, 117, 251, 262
LARGE = {"insert": "c", "documents": [{"pad": bytes(100_000)}]}
# It takes long on each document, and matches none.
LONG_SUM = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$_id", "in": "$$value"}}
SLOW = {"$expr": {"$lt": [LONG_SUM, 0]}}


@pytest.fixture(scope="module")
def lone_and_disk(make_module_set):
    members = make_module_set(1, ["--buffer-mb", 1], start=False)
    disk = FaultyDisk(members.members[0])
    return members.start().members[0], disk


@pytest.fixture
def lone(lone_and_disk):
    """A set of one, with an empty collection test.c."""
    member, _ = lone_and_disk
    member.client.test.c.delete_many({})
    return member


@pytest.mark.parametrize("earlier", ["open", "aborted", "failed"])
def test_a_number_begins_once(lone, earlier):
    transaction = RawTransaction()
    assert transaction.start(lone, insert("c", "debit"))["n"] == 1
    if earlier == "aborted":
        assert transaction.abort(lone)["ok"]
    if earlier == "failed":
        assert transaction.run(lone, insert("c", "debit"))["writeErrors"]
    second = transaction.start(lone, insert("c", "invoice"))
    assert (second.get("code"), second.get("errorLabels")) == (STARTED_TWICE, None)
    assert transaction.commit(lone)["code"] == NO_SUCH_TRANSACTION
    assert lone.client.test.c.count_documents({}) == 0


def test_the_next_leader_does_not_begin_it_again(make_set):
    members = make_set(3)
    first, transaction = members.leader(), RawTransaction()
    assert transaction.start(first, insert("c", "debit"))["n"] == 1
    first.kill()
    second = members.leader()
    assert transaction.start(second, insert("c", "invoice")).get("code") == STARTED_TWICE
    assert transaction.commit(second)["code"] == NO_SUCH_TRANSACTION
    assert members.client.test.c.count_documents({}) == 0


def test_a_refusal_in_its_middle_aborts_it_and_is_not_resent(lone):
    transaction = RawTransaction()
    with no_room_for_large_messages(lone):
        assert "RetryableError" in transaction.start(lone, LARGE)["errorLabels"]
        assert transaction.start(lone, insert("c", "debit"))["n"] == 1
        labels = transaction.run(lone, LARGE)["errorLabels"]
    assert {TRANSIENT, "SystemOverloadedError"} <= set(labels) and "RetryableError" not in labels
    assert transaction.commit(lone)["code"] == NO_SUCH_TRANSACTION


def test_a_mixed_bulk_write_that_meets_overload_runs_again_whole(lone):
    class Relief(monitoring.CommandListener):
        refusals = 0
        started = succeeded = lambda *_: None

        def failed(self, event):
            self.refusals += event.failure["code"] == 262
            overload.close()

    relief = Relief()
    books = lone.set.new_client(event_listeners=[relief]).test.c
    books.insert_one({"_id": "account", "balance": 100})
    writes = [UpdateOne({"_id": "account"}, {"$inc": {"balance": -30}})]
    writes.append(InsertOne({"_id": "invoice", "pdf": bytes(100_000)}))
    with contextlib.ExitStack() as overload, books.database.client.start_session() as session:
        overload.enter_context(no_room_for_large_messages(lone))
        session.with_transaction(lambda session: books.bulk_write(writes, session=session))
    assert relief.refusals == 1
    assert [d.get("balance") for d in books.find().sort("_id")] == [70, None]


@pytest.mark.parametrize(
    "command",
    [{"find": "c", "tailable": True}, {"nonsense": 1}, insert("c")],
)
def test_a_command_that_does_not_parse_aborts_it(lone, command):
    transaction = RawTransaction()
    assert transaction.start(lone, insert("c", 1))["n"] == 1
    assert not transaction.run(lone, command)["ok"]
    assert transaction.commit(lone).get("code") == NO_SUCH_TRANSACTION


def test_overlapping_commands_wait_their_turn(lone):
    transaction = RawTransaction()
    assert transaction.start(lone, insert("c", -1))["n"] == 1
    commands = [insert("c", *range(i * 1000, (i + 1) * 1000)) for i in range(6)]
    commands += [{"count": "c"}] * 3
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(Raw(lone)) for _ in commands]
        messages = [message(command | transaction.fields | {"$db": "test"}) for command in commands]
        for connection, bytes_ in zip(connections, messages, strict=True):
            connection.send(bytes_)
        counts = [connection.receive().get("n") for connection in connections]
    assert counts[:6] == [1000] * 6 and all(count % 1000 == 1 for count in counts[6:])
    assert transaction.commit(lone)["ok"]
    assert lone.client.test.c.count_documents({}) == 6001


def test_a_running_read_is_not_silence(lone):
    lone.client.test.c.insert_many({"_id": i} for i in range(2000))
    holder = RawTransaction()
    bump = {"update": "c", "updates": [{"q": {"_id": 0}, "u": {"$inc": {"n": 1}}}]}
    assert holder.start(lone, bump)["n"] == 1
    endless = {"count": "c", "query": SLOW}
    with Raw(lone) as reader:
        reader.send(message(endless | holder.fields | {"$db": "test"}))
        time.sleep(5.1)  # The longest silence.
        assert RawTransaction().start(lone, bump).get("code") == WRITE_CONFLICT
    holder.abort(lone)


def test_its_long_writes_are_refused_for_overload(make_set):
    lone = make_set(1).leader()
    lone.client.test.c.insert_many({"_id": i} for i in range(20_000))
    endless = {"delete": "c", "deletes": [{"q": SLOW, "limit": 1}], "$db": "test"}
    with contextlib.ExitStack() as stack:
        stack.callback(ask, lone, {"killAllSessions": []}, "admin")
        connections, replies = {}, select.poll()
        while not (answered := replies.poll(10)):
            assert len(connections) < 900, "nothing was refused"
            connection = stack.enter_context(Raw(lone))
            connection.send(message(endless | RawTransaction().first_fields))
            connections[connection.socket.fileno()] = connection
            replies.register(connection.socket, select.POLLIN)
        reply = connections[answered[0][0]].receive()
    assert {TRANSIENT, "SystemOverloadedError"} <= set(reply.get("errorLabels", [])), reply


def test_a_first_write_heeds_the_cluster_time(lone):
    future = Timestamp(lone.hello()["operationTime"].time + 1000, 0)
    command = insert("c", 1) | {"readConcern": {"afterClusterTime": future}}
    assert "beyond this set's" in RawTransaction().start(lone, command).get("errmsg", "")


def test_it_takes_its_snapshot_after_all_that_was_logged_before(lone, lone_and_disk):
    """Any such entry may be one that a follower has applied, and shown to the client."""
    _, disk = lone_and_disk
    lone.client.test.c.insert_one({"_id": 0})
    disk.fail("full", "log")
    try:
        assert not ask(lone, insert("c", 1))["ok"]  # It stays in the log.
        remove = {"findAndModify": "c", "query": {"_id": 1}, "remove": True}
        reply = RawTransaction().start(lone, remove)
    finally:
        disk.heal()
    assert "the disk is full" in reply.get("errmsg", ""), reply
    wait_until(lambda: lone.client.test.c.insert_one({}))


def test_a_leader_without_a_quorum_answers_no_first_write(make_set):
    members = make_set(3)
    members.client.test.c.insert_one({"_id": 1})
    leader = members.leader()
    for follower in members.followers():
        follower.pause()
    assert TRANSIENT in RawTransaction().start(leader, insert("c", 1)).get("errorLabels", [])


def test_on_a_full_disk_a_commit_and_a_write_say_that_they_may_have_happened(lone, lone_and_disk):
    _, disk = lone_and_disk
    client = lone.set.client
    with client.start_session() as session:
        session.start_transaction()
        client.test.c.insert_one({"_id": "committed"}, session=session)
        disk.fail("full", "log")
        try:
            with pytest.raises(PyMongoError) as commit:
                session.commit_transaction()
            with refused(UNKNOWN_OUTCOME, "the disk is full") as write:
                client.test.c.insert_one({"_id": "plain"})
        finally:
            disk.heal()
        assert commit.value.has_error_label("UnknownTransactionCommitResult")
        assert write.value.has_error_label("RetryableWriteError")
        wait_until(lambda: session.commit_transaction() is None)
    wait_until(lambda: client.test.c.distinct("_id") == ["committed", "plain"])


@pytest.mark.parametrize("commits", [False, True])
def test_a_write_that_is_killed_once_it_is_logged_does_not_fail_for_certain(make_set, commits):
    members = make_set(3)
    members.client.test.c.insert_one({"_id": 0})
    leader, transaction = members.leader(), RawTransaction()
    session = {name: transaction.fields[name] for name in ("lsid", "txnNumber")}
    command = insert("c", 1) | session | {"$db": "test"}
    if commits:
        assert transaction.start(leader, insert("c", 1))["n"] == 1
        command = {"commitTransaction": 1, "$db": "admin"} | transaction.fields
    for follower in members.followers():
        follower.pause()
    with Raw(leader) as connection:
        connection.send(message(command))
        time.sleep(0.2)  # If the kill is early or late, the reply is still right.
        ask(leader, {"killSessions": [session["lsid"]]}, "admin")
        assert "RetryableWriteError" in connection.receive().get("errorLabels", [])


def test_a_catalog_command_that_is_killed_does_not_fail_for_certain(lone):
    lone.client.test.built.insert_many({"n": i} for i in range(3000))
    session = RawTransaction().fields["lsid"]
    build = {"createIndexes": "built", "indexes": [{"key": {"n": 1}, "name": "n"}]}
    with Raw(lone) as connection:
        connection.send(message(build | {"docsPerSecond": 1, "lsid": session, "$db": "test"}))
        wait_until(lone.jobs)
        ask(lone, {"killSessions": [session]}, "admin")
        assert connection.receive()["code"] == UNKNOWN_OUTCOME
    lone.client.test.built.drop()


@pytest.mark.parametrize("driver", ["nodejs", "PyMongo|c|async"])
@pytest.mark.parametrize("ends", [True, False], ids=["abort", "first snapshot read"])
@pytest.mark.parametrize("greeted", [True, False], ids=["before login", "before handshake"])
def test_an_answer_that_changes_a_session_waits_for_a_connection_that_is_opening(
    lone, make_set, driver, ends, greeted
):
    """The clock starts before the member's does, so no slowness can fail it."""
    if not greeted:  # A member remembers a host whose connection stayed silent.
        lone = make_set(1).leader()
        lone.client.test.create_collection("c")
    hello = {"hello": 1, "client": {"driver": {"name": driver}}}
    transaction = RawTransaction()
    read = {"find": "c", "readConcern": {"level": "snapshot"}, "lsid": transaction.fields["lsid"]}
    began = time.monotonic()
    with Raw(lone) as opening, Raw(lone) as used:
        used.command(hello, "admin")
        if ends:
            assert used.command(insert("c", "debit") | transaction.first_fields)["n"] == 1
        if greeted:
            began = time.monotonic()
            assert opening.command(hello | {"saslSupportedMechs": "admin.app"}, "admin")["ok"]
        if ends:
            assert used.command({"abortTransaction": 1} | transaction.fields, "admin")["ok"]
        else:
            assert used.command(read)["ok"]
        assert time.monotonic() - began >= 0.25


@pytest.mark.parametrize("driver", ["nodejs", "PyMongo|c|async"])
def test_an_abort_leaves_an_asynchronous_driver_time_to_connect(lone, driver):
    """Slowness cannot fail it, and hardly passes it: it takes the quickest of many."""
    seconds = []
    with Raw(lone) as connection:
        connection.command({"hello": 1, "client": {"driver": {"name": driver}}}, "admin")
        for _ in range(20):
            transaction = RawTransaction()
            assert connection.command({"find": "c"} | transaction.first_fields)["ok"]
            began = time.monotonic()
            assert connection.command({"abortTransaction": 1} | transaction.fields, "admin")["ok"]
            seconds.append(time.monotonic() - began)
    assert min(seconds) >= 0.005
