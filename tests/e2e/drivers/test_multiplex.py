"""Several requests in flight on one connection: in turn by default, overlapping on request."""

import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from raw_wire import MORE_TO_COME, Raw, message

# Runs in a pool for far longer than any test, until it is killed.
ENDLESS = {
    "$expr": {
        "$reduce": {
            "input": {"$range": [0, 100_000]},
            "initialValue": 0,
            "in": {"$size": {"$range": [0, {"$add": ["$$this", "$n"]}]}},
        }
    }
}


class Pipe(Raw):
    def __init__(self, member, db, multiplex=True):
        super().__init__(member)
        self.db = db.name
        assert self.command({"multiplex": multiplex})["ok"]

    def post(self, *bodies, flags=0):
        """Returns the requests' ids."""
        messages = [message(body | {"$db": self.db}, flags=flags) for body in bodies]
        self.send(b"".join(messages))
        return [struct.unpack_from("<i", each, 4)[0] for each in messages]

    def collect(self, count):
        """The replies by their requests' ids, in the order of arrival."""
        replies = {}
        for _ in range(count):
            reply = self.receive()
            replies[self.response_to] = reply
        return replies


def insert(number, padding=0):
    return {"insert": "c", "documents": [{"_id": number, "n": 1, "padding": "x" * padding}]}


def find(number):
    return {"find": "c", "filter": {"_id": number}}


def found(reply):
    return [document["_id"] for document in reply["cursor"]["firstBatch"]]


def endless_reads(member, db):
    running = member.client.admin.command("currentOp")["inprog"]
    return [op["opid"] for op in running if op["ns"].startswith(db.name)]


def test_without_asking_each_request_sees_those_before_it(shared_set, db):
    with Pipe(shared_set.leader(), db, multiplex=False) as pipe:
        ids = pipe.post(*[body for n in range(50) for body in (insert(n), find(n))])
        replies = pipe.collect(100)
    assert list(replies) == ids
    assert [found(replies[i]) for i in ids[1::2]] == [[n] for n in range(50)]


def test_a_long_read_holds_up_no_read_or_write_and_can_be_killed(shared_set, db):
    leader = shared_set.leader()
    db.c.insert_one({"_id": 0, "n": 1})
    with Pipe(leader, db) as pipe:
        slow, write, read = pipe.post({"find": "c", "filter": ENDLESS}, insert(1), find(0))
        replies = pipe.collect(2)
        assert replies[write]["n"] == 1 and found(replies[read]) == [0]
        [ping] = pipe.post({"ping": 1})
        [operation] = wait_until(lambda: endless_reads(leader, db))
        leader.client.admin.command("killOp", op=operation)
        replies = pipe.collect(2)
    assert list(replies) == [slow, ping]
    assert replies[slow]["codeName"] == "Interrupted"


@pytest.mark.parametrize("padding", [0, 20_000])
def test_more_requests_than_may_overlap_are_all_answered(shared_set, db, padding):
    count = 5000 if padding == 0 else 500
    with Pipe(shared_set.leader(), db) as pipe, ThreadPoolExecutor(1) as sender:
        writes = sender.submit(pipe.post, *[insert(n, padding) for n in range(count)])
        replies = pipe.collect(count)
        assert [replies[i]["n"] for i in writes.result()] == [1] * count
        reads = sender.submit(pipe.post, *map(find, range(count)))
        replies = pipe.collect(count)
        assert [found(replies[i]) for i in reads.result()] == [[n] for n in range(count)]


def test_unacknowledged_and_large_writes_run_alone(shared_set, db):
    with Pipe(shared_set.leader(), db) as pipe:
        pipe.post(insert(1), flags=MORE_TO_COME)
        first, _, second = pipe.post(find(1), insert(2, padding=100_000), find(2))
        replies = pipe.collect(3)
    assert [found(replies[first]), found(replies[second])] == [[1], [2]]


def test_a_client_that_leaves_ends_its_reads_and_not_its_writes(shared_set, db):
    leader = shared_set.leader()
    db.c.insert_one({"_id": 0, "n": 1})
    with Pipe(leader, db) as pipe:
        pipe.post(*[{"find": "c", "filter": ENDLESS}] * 2)
        wait_until(lambda: len(endless_reads(leader, db)) == 2)
        pipe.post(insert(1), flags=MORE_TO_COME)
    wait_until(lambda: db.c.count_documents({}) == 2 and not endless_reads(leader, db))
