"""An asynchronous driver hears of a conflict at the commit, when all its branches have ended."""

import asyncio
import contextlib

import pymongo
import pytest
from driver_tools import connect_as
from raw_wire import message
from transaction_tools import TRANSIENT, RawTransaction


@pytest.fixture(scope="module")
def lone(make_module_set):
    return make_module_set(1).leader()


@pytest.fixture
def totals(lone):
    lone.client.test.c.drop()
    lone.client.test.c.insert_many({"_id": id_, "n": 0} for id_ in "ab")
    return lambda: [each["n"] for each in lone.client.test.c.find().sort("_id")]


class NodeTransaction:
    def __init__(self, connection):
        transaction = RawTransaction()
        self.connection, self.fields = connection, transaction.fields
        assert connection.command({"find": "c"} | transaction.first_fields)["ok"]

    def send_increment(self, id_):
        update = {"update": "c", "updates": [{"q": {"_id": id_}, "u": {"$inc": {"n": 1}}}]}
        self.connection.send(message(update | self.fields | {"$db": "test"}))

    def await_increment(self):
        reply = self.connection.receive()
        assert reply.get("nModified") == 1, reply

    def increment(self, id_):
        self.send_increment(id_)
        self.await_increment()
        return self

    def upsert(self, collection, id_):
        """Returns whether the document was there."""
        change = {"query": {"_id": id_}, "update": {"$inc": {"n": 1}}, "upsert": True}
        reply = self.connection.command({"findAndModify": collection} | change | self.fields)
        assert reply["ok"], reply
        return reply["lastErrorObject"]["updatedExisting"]

    def totals(self):
        reply = self.connection.command({"find": "c", "sort": {"_id": 1}} | self.fields)
        return [each["n"] for each in reply["cursor"]["firstBatch"]]

    def commits(self):
        reply = self.connection.command({"commitTransaction": 1} | self.fields, "admin")
        assert reply["ok"] or (reply["code"], reply["errorLabels"]) == (112, [TRANSIENT])
        return bool(reply["ok"])


@pytest.fixture
def begin(lone):
    with contextlib.ExitStack() as stack:
        yield lambda: NodeTransaction(stack.enter_context(connect_as("nodejs", lone)))


def test_a_transaction_goes_on_at_its_snapshot_after_anothers_write(lone, totals, begin):
    late = begin()
    lone.client.test.c.update_one({"_id": "a"}, {"$inc": {"n": 10}})
    assert late.increment("a").increment("b").totals() == [1, 1]
    assert not late.commits() and totals() == [10, 0]


def test_and_after_a_drop(lone, totals, begin):
    late = begin()
    lone.client.test.c.drop()
    assert not late.increment("a").commits() and totals() == []


@pytest.mark.parametrize("made_since", [False, True])
def test_and_after_renames_which_show_it_nothing_under_the_new_names(
    lone, totals, begin, made_since
):
    for name in "def":
        lone.client.test[name].drop()
    late, old = begin(), "d" if made_since else "c"
    assert late.upsert(old, "a") == (not made_since)
    for new in "ef":
        lone.client.test[old].rename(new)
        assert [late.upsert(new, "a"), late.upsert(new, "a")] == [False, True]
        old = new
    assert not late.commits()
    assert lone.client.test.f.count_documents({"n": {"$ne": 0}}) == 0


@pytest.mark.parametrize("change", ["made again", "replaced", "view", "validator"])
def test_and_after_any_other_change_to_a_collection(lone, totals, begin, change):
    test = lone.client.test
    test.other.insert_one({})
    late = begin()
    if change == "replaced":
        test.other.rename("c", dropTarget=True)
    elif change == "validator":
        test.command("collMod", "c", validator={"n": 0})
    else:
        test.c.drop()
        test.create_collection("c", **({"viewOn": "other"} if change == "view" else {}))
    assert late.upsert("c", "a") and not late.upsert("c", "new")
    assert late.totals() == [1, 0, 1] and not late.commits()


def test_and_after_a_deadlock(totals, begin):
    one, other = begin().increment("a"), begin().increment("b")
    one.send_increment("b")
    other.increment("a")
    one.await_increment()
    committed = one.commits() + other.commits()
    assert committed == 1 and totals() == [1, 1]


def test_and_after_a_long_wait_on_either_side_of_a_lock(totals, begin):
    silent = begin().increment("a")
    while not begin().increment("a").commits():
        assert totals() == [0, 0]
    assert not silent.increment("b").commits() and totals() == [1, 0]


def test_a_branch_that_is_slower_than_anothers_conflict_counts_once(lone, totals):
    async def run():
        client, branches = pymongo.AsyncMongoClient(lone.set.uri), []

        async def increment(id_, delay, session):
            await asyncio.sleep(delay)
            await client.test.c.update_one({"_id": id_}, {"$inc": {"n": 1}}, session=session)

        async def sell(session):
            await client.test.c.find_one(session=session)
            if not branches:
                await client.test.c.update_one({"_id": "a"}, {"$set": {"other": 1}})
            branches.append(asyncio.create_task(increment("b", 0.5, session)))
            await asyncio.gather(increment("a", 0, session), branches[-1])

        async with client, client.start_session() as session:
            await session.with_transaction(sell)
            await asyncio.wait(branches)

    asyncio.run(run())
    assert totals() == [1, 1]
