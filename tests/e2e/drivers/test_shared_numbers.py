"""Asynchronous drivers give one txnNumber to the writes that overlap in a session."""

import asyncio
import time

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


@pytest.mark.parametrize(
    "second", ["another connection", "the same", "after a close", "after an immediate close"]
)
def test_each_of_two_equal_writes_runs_or_fails(lone, second):
    counter = Counter()
    with connect_as("nodejs", lone) as one, connect_as("nodejs", lone) as other:
        assert one.command(counter.step(2))["n"] == 1
        if second == "after a close":
            one.command({"ping": 1})
        if second.endswith("close"):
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


def test_so_does_each_of_a_new_sessions_first_writes_which_skip_no_number(lone):
    async def increment_together():
        client = pymongo.AsyncMongoClient(lone.set.uri, maxPoolSize=1)
        async with client, client.start_session() as one:
            steps = [
                client.shop.new.update_one({}, {"$inc": {"n": 1}}, session=one) for _ in range(5)
            ]
            return await asyncio.gather(*steps, return_exceptions=True)

    lone.client.shop.new.insert_one({"n": 0})
    results = asyncio.run(increment_together())
    acknowledged = sum(not isinstance(each, Exception) for each in results)
    assert lone.client.shop.new.find_one()["n"] == acknowledged > 0


@pytest.mark.parametrize(
    "delay", ["the first still runs", "its login is slow", "its hello is late"]
)
@pytest.mark.timed
def test_and_a_twin_that_comes_seconds_later(make_set, delay):
    members, counter = make_set(3), Counter()
    member, write = members.leader(), counter.step(1)
    with connect_as("PyMongo|async", member) as one, connect_as("PyMongo|async", member) as other:
        if delay == "the first still runs":
            other.command({"ping": 1})
            members.followers()[0].kill()
            one.send(message(write | {"writeConcern": {"w": 3}}))
        else:
            one.command(write)
        wait_until(member.client.test.counters.find_one)
        time.sleep(2.5)
        if delay == "its login is slow":
            other.command({"saslContinue": 1})  # The last step of a login, whatever its outcome.
        assert other.command(write).get("code") == 117
    assert counter.value(member) == 1


@pytest.mark.parametrize("connection", ["new", "spare"])
def test_a_pymongo_retry_after_a_silence_gets_its_reply(lone, connection):
    counter = Counter()
    with connect_as("PyMongo|async", lone) as silent, connect_as("PyMongo|async", lone) as spare:
        reply = silent.command(counter.step(1))
        time.sleep(2.5 if connection == "new" else 26)  # No handshake takes so long.
        with connect_as("PyMongo|async", lone) as new:
            retried = (new if connection == "new" else spare).command(counter.step(1))
        assert retried["upserted"] == reply["upserted"]
    assert counter.value(lone) == 1


def test_a_retry_gets_its_reply_once_the_first_connection_has_closed(lone):
    counter = Counter()
    with connect_as("nodejs", lone) as first:
        assert first.command(counter.step(2) | {"update": "other"})["n"] == 1
        reply = first.command(counter.step(3))
    with connect_as("nodejs", lone) as second:
        assert second.command(counter.step(3))["upserted"] == reply["upserted"]
    assert counter.value(lone) == 1


def on_next_leader(members, command, driver="nodejs"):
    member = members.followers()[0]
    make_leader(members, member)
    with connect_as(driver, member) as connection:
        return connection.command(command)


def test_each_of_two_equal_writes_runs_or_fails_across_a_change_of_leader(make_set):
    members, counter = make_set(3), Counter()
    first, second = (on_next_leader(members, counter.step(2)) for _ in range(2))
    assert first["n"] == counter.value(members.leader()) == 1
    assert (second.get("code"), second.get("errorLabels")) == (117, ["NoWritesPerformed"])


@pytest.mark.parametrize("why", ["no skip", "a synchronous driver", "an insert with an _id"])
def test_the_next_leader_answers_a_retry_that_can_hide_no_loss(make_set, why):
    members, counter = make_set(3), Counter()
    write = counter.step(1 if why == "no skip" else 2)
    if why == "an insert with an _id":
        document = {"_id": counter.session, "n": 1}
        numbered = {name: write[name] for name in ("lsid", "txnNumber")}
        write = {"insert": "counters", "documents": [document]} | numbered
    driver = "PyMongo" if why == "a synchronous driver" else "nodejs"
    assert [on_next_leader(members, write, driver).get("n") for _ in range(2)] == [1, 1]
    assert counter.value(members.leader()) == 1


@pytest.mark.parametrize("skipped", [False, True])
def test_a_new_leader_doubts_only_a_session_that_has_skipped_a_number(make_set, skipped):
    members, counter = make_set(3), Counter()
    earlier = [2] if skipped else [1, 2]
    with connect_as("nodejs", members.leader()) as connection:
        assert all(connection.command(counter.step(number))["n"] for number in earlier)
    leader = members.followers()[0]
    make_leader(members, leader)
    with connect_as("nodejs", leader) as silent, connect_as("nodejs", leader) as other:
        codes = [each.command(counter.step(3)).get("code") for each in (silent, other)]
    assert codes == [None, 117 if skipped else None]
    assert counter.value(leader) == len(earlier) + 1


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
