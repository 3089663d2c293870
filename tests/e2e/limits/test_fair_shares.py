"""Whoever has taken all of something limited gives way to others."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from locked_set import ROOT, create_first_user, key_flags
from pymongo.errors import OperationFailure
from raw_wire import Raw, ask, message
from refusals import refused

OVERLOAD, PLACES = 262, 10_000


@pytest.fixture
def users(make_set, tmp_path):
    """The database `shop`, as each of two users."""
    members = make_set(1, ["--auth", "--max-cursors", 20, *key_flags(tmp_path / "key")])
    create_first_user(members)
    members.client_options |= ROOT
    members.client.shop.c.insert_many({"_id": i} for i in range(3))

    def make(name):
        members.client.shop.command("createUser", name, pwd="secret-word", roles=["readWrite"])
        return members.new_client(username=name, password="secret-word", authSource="shop").shop

    return make("greedy"), make("modest")


def begin(database, work):
    session = database.client.start_session()
    session.start_transaction()
    work(session)
    return session


def test_places_for_transactions(users):
    greedy, modest = users

    def take(_):
        with contextlib.suppress(OperationFailure):
            return begin(greedy, lambda session: greedy.c.find_one(0, session=session))

    with ThreadPoolExecutor(16) as pool:
        taken = list(pool.map(take, range(PLACES)))
    begin(modest, lambda session: modest.c.insert_one({}, session=session)).commit_transaction()
    assert any(taken)


def test_memory_of_transactions(users):
    greedy, modest = users

    def write(database, size):
        return begin(database, lambda s: database.c.insert_one({"pad": bytes(size)}, session=s))

    taken = []
    for size in (4 << 20, 1 << 20):
        with refused(OVERLOAD):
            for _ in range(300):
                taken.append(write(greedy, size))
    write(modest, 2 << 20).commit_transaction()


def test_places_for_cursors(users):
    greedy, modest = users
    opening = {"find": "c", "batchSize": 1}
    for _ in range(20):
        greedy.command(opening)
    assert len(list(modest.c.find(batch_size=1))) == 3
    kept = modest.c.find(batch_size=1)
    next(kept)
    with refused(OVERLOAD):
        greedy.command(opening)
    assert len(list(kept)) == 2


@pytest.mark.parametrize("verb", ["delete", "count"])
def test_a_long_request_does_not_wait_for_anothers_queue(make_set, verb):
    member = make_set(1, ["--threads", 2]).leader()
    member.client.test.c.insert_many({"zero": 0} for _ in range(6))
    zero = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$zero", "in": "$$value"}}
    slow = {"$expr": {"$lt": [zero, 0]}}
    body = {"delete": {"deletes": [{"q": slow, "limit": 1}]}, "count": {"query": slow}}[verb]
    command = {verb: "c", **body}

    def waiting():
        return len(ask(member, {"currentOp": 1, f"command.{verb}": "c"}, "admin")["inprog"])

    with contextlib.ExitStack() as stack:
        flood = [stack.enter_context(Raw(member)) for _ in range(100)]
        for connection in flood:
            connection.send(message(command | {"$db": "test"}))
        wait_until(lambda: waiting() > 60)
        quiet = stack.enter_context(Raw(member))
        quiet.command({"hello": 1, "client": {"application": {"name": "quiet"}}}, "admin")
        before = waiting()
        assert quiet.command(command)["n"] == 0
        assert waiting() > before / 4
    member.kill()  # Its queue is of no interest.


def test_exports_under_way_keep_little_of_what_their_scans_read_ahead(make_set):
    members = make_set(1, ["--cursor-memory-mb", 32])
    invoices = members.client.shop.invoices
    invoices.insert_many({"_id": i, "open": True, "note": "n" * 1000} for i in range(24_000))
    members.leader().restart()  # A scan is split by the store's files.
    wait_until(invoices.find_one)
    exports = [invoices.find({"open": True}, {"open": 0}, batch_size=1500) for _ in range(6)]
    for export in exports:
        assert [next(export)["_id"] for _ in range(4500)] == list(range(4500))
    assert [invoice["_id"] for invoice in exports[0]] == list(range(4500, 24_000))
