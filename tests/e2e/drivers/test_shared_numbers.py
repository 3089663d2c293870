"""Asynchronous drivers give one txnNumber to the writes that overlap in a session."""

import asyncio

import pymongo
import pytest
from bson import Int64
from driver_tools import connect_as
from harness import wait_until
from job_tools import make_leader
from raw_wire import message
from transaction_tools import RawTransaction, insert


@pytest.fixture(scope="module")
def lone(make_module_set):
    return make_module_set(1).leader()


class Counter:
    """A document, and a session that increments it."""

    def __init__(self):
        self.session = RawTransaction().fields["lsid"]

    def step(self, number):
        update = {"q": {"_id": self.session}, "u": {"$inc": {"n": 1}}, "upsert": True}
        fields = {"lsid": self.session, "txnNumber": Int64(number), "$db": "test"}
        return {"update": "counters", "updates": [update], **fields}

    def value(self, member):
        return member.client.test.counters.find_one({"_id": self.session})["n"]


@pytest.mark.parametrize("second", ["another connection", "the same", "after a close"])
def test_each_of_two_equal_writes_runs_or_fails(lone, second):
    counter = Counter()
    with connect_as("nodejs", lone) as one, connect_as("nodejs", lone) as other:
        assert one.command(counter.step(2))["n"] == 1
        if second == "after a close":
            one.command({"ping": 1})
            one.socket.close()
        reply = (one if second == "the same" else other).command(counter.step(2))
    assert (reply.get("code"), reply.get("errorLabels")) == (117, ["NoWritesPerformed"])
    assert counter.value(lone) == 1


def test_writes_may_share_a_later_number_than_the_one_after_the_skip(lone):
    counter = Counter()
    with connect_as("nodejs", lone) as connection:
        replies = [connection.command(counter.step(number)) for number in (2, 3, 3)]
    assert sum(reply["ok"] for reply in replies) == counter.value(lone) == 2


def test_each_of_equal_writes_that_overlap_in_a_session_runs_or_fails(lone):
    async def increment_together():
        async with pymongo.AsyncMongoClient(lone.set.uri) as client, client.start_session() as one:
            await client.shop.c.insert_one({"n": 0}, session=one)
            # Only the first finds a connection, and none is answered before all have begun.
            steps = [
                client.shop.c.update_one({}, {"$inc": {"n": 1}}, session=one) for _ in range(20)
            ]
            return await asyncio.gather(*steps, return_exceptions=True)

    results = asyncio.run(increment_together())
    acknowledged = sum(not isinstance(each, Exception) for each in results)
    assert lone.client.shop.c.find_one()["n"] == acknowledged > 0


def test_a_retry_gets_its_reply_once_the_first_connection_has_closed(lone):
    counter = Counter()
    with connect_as("nodejs", lone) as first:
        reply = first.command(counter.step(2))
    with connect_as("nodejs", lone) as second:
        assert second.command(counter.step(2))["upserted"] == reply["upserted"]
    assert counter.value(lone) == 1


def test_in_a_session_that_skipped_no_number_a_retry_needs_no_close(lone):
    counter, transaction = Counter(), RawTransaction()
    counter.session = transaction.fields["lsid"]
    with connect_as("nodejs", lone) as first, connect_as("nodejs", lone) as second:
        first.command(insert("c", 1) | transaction.first_fields)
        assert first.command({"commitTransaction": 1} | transaction.fields, "admin")["ok"]
        reply = first.command(counter.step(2))
        assert second.command(counter.step(2))["upserted"] == reply["upserted"]
    assert counter.value(lone) == 1


def test_a_retry_passes_after_a_refusal_and_while_its_first_attempt_still_waits(make_set):
    members, counter = make_set(3), Counter()
    member, absent = members.followers()
    with connect_as("nodejs", member) as connection:
        assert connection.command(counter.step(2))["code"] == 10107
        make_leader(members, member)
        assert connection.command(counter.step(2))["n"] == 1
        absent.kill()
        connection.send(message(counter.step(4) | {"writeConcern": {"w": 3}}))
        wait_until(lambda: counter.value(member) == 2)
    with connect_as("nodejs", member) as connection:
        assert connection.command(counter.step(4))["nModified"] == 1
    assert counter.value(member) == 2


def test_a_refused_write_that_comes_back_with_the_next_writes_number_is_not_its_retry(make_set):
    members, counter = make_set(3), Counter()
    member = members.followers()[0]
    with connect_as("nodejs", member) as refused, connect_as("nodejs", member) as other:
        assert refused.command(counter.step(1))["code"] == 10107
        make_leader(members, member)
        replies = [each.command(counter.step(2)) for each in (other, refused)]
    assert sum(reply["ok"] for reply in replies) == counter.value(member) == 1
