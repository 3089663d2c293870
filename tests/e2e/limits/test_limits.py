"""Input past each stated limit gets a clear refusal, and the member keeps serving.

Every test runs one member under a cap on its peak memory and on the time taken.
"""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bson
import pytest
from harness import BINARY, wait_until
from pymongo import IndexModel
from raw_wire import Raw, ask, message, sequence_section
from refusals import refused

MIB = 1 << 20
# A sanitizer multiplies both.
SLACK = 6 if re.search(r"/[at]san/", BINARY) else 1
MEMORY_CAP = 700 * MIB * SLACK
SECONDS_CAP = 60 * SLACK
OVERLOADED = {"SystemOverloadedError", "RetryableError"}


def peak_memory(member):
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * 1024


@pytest.fixture
def start(make_set):
    """start(FLAG...): a member that must end the test in bounds, with its data, and serving."""
    started = []

    def start_member(*flags):
        member = make_set(1, flags).leader()
        assert ask(member, {"insert": "kept", "documents": [{"_id": 1}]})["n"] == 1
        started.append((member, time.monotonic()))
        return member

    yield start_member
    for member, began in started:
        assert time.monotonic() - began < SECONDS_CAP
        assert peak_memory(member) < MEMORY_CAP
        wait_until(lambda member=member: (ask(member, {"count": "kept"}) or {}).get("n") == 1)


def nest(depth):
    document = {}
    for _ in range(depth - 1):
        document = {"a": document}
    return document


def insert(member, *documents):
    """Returns the error of the command or of its first statement, or None."""
    with Raw(member) as connection:
        body = {"insert": "c", "$db": "test"}
        reply = connection.ask(message(body, sequence_section("documents", documents)))
    return reply.get("writeErrors", [None])[0] if reply["ok"] else reply


def test_index_entries_that_far_outweigh_their_documents(start):
    collection = start("--cache-mb", "64").client.test.c
    index = collection.create_index([("text", 1), ("tags", 1)])
    collection.insert_many({"text": f"{n:<12000}", "tags": list(range(1000))} for n in range(40))
    assert collection.count_documents({"tags": 7}, hint=index) == 40


def test_document_size(start):
    member = start()
    largest = {"_id": 1, "text": "x" * (16 * MIB - 25)}
    assert insert(member, largest) is None
    assert insert(member, largest | {"_id": 2, "a": 1})["code"] == 10334
    assert insert(member, {"text": "x" * 40 * MIB})["code"] == 10334
    with refused():
        member.client.test.c.update_one({}, {"$set": {"a": 1}})
    with refused():
        list(member.client.test.c.find({}, {"text": 1, "again": "$text"}))
    assert list(member.client.test.c.find()) == [largest]


def test_nesting_and_batch_size(start):
    member = start()
    assert insert(member, nest(180)) is None
    assert insert(member, nest(181))["code"] == 15
    assert ask(member, {"find": "c", "filter": nest(300)})["code"] == 15
    assert insert(member, *[{}] * 100_001)["code"] == 16
    assert ask(member, {"count": "c"})["n"] == 1


def test_a_batch_of_nothing_but_errors_gets_a_reply_that_fits(start):
    with Raw(start()) as connection:
        body = {"insert": "c", "ordered": False, "$db": "test"}
        duplicates = sequence_section("documents", [{"_id": "x" * 300}] * 100_000)
        reply = connection.ask(message(body, duplicates))
    assert reply["n"] == 1 and len(reply["writeErrors"]) == 99_999
    assert len(bson.encode(reply)) < 16 * MIB


def test_index_keys_per_document(start):
    member = start()
    member.client.test.c.create_index("a")
    assert insert(member, {"a": list(range(100_000))}) is None
    assert "keys" in insert(member, {"a": list(range(100_001))})["errmsg"]


def test_regular_expression_work(start):
    collection = start().client.test.c
    collection.insert_one({"text": "a" * 5000 + "!b"})
    with refused(naming="egular expression"):
        collection.find_one({"text": {"$regex": "^(a+)+b"}})
    with refused(naming="egular expression"):
        collection.find_one({"text": {"$regex": "a" * 40_000}})


def test_index_entries_of_one_document(start):
    collection = start().client.test.c
    collection.create_index("tags")
    with refused(2):
        collection.insert_one({"_id": "x" * 8000, "tags": list(range(99_000))})
    collection.insert_one({"_id": "x" * 8000, "tags": [1] * 100_001})
    assert collection.count_documents({"tags": 1}, hint="tags_1") == 1


def test_index_entries_count_in_the_format_that_a_migration_leaves(start):
    db = start().client.test
    db.c.create_index("tags")
    db.c.insert_many({"_id": i, "firm": i} for i in range(2000))

    def migrate(**options):
        return db.command("migrate", "c", **options)["jobId"]

    def await_format(version):
        wait_until(lambda: not db.client.admin.command("listJobs")["jobs"])
        assert db.command("collStats", "c")["storageFormat"] == version

    migrate(to=2, clusterBy="firm")
    await_format(2)
    db.c.insert_one({"_id": "wide", "firm": 1, "tags": list(range(70_000))})
    job = migrate(to=1, docsPerSecond=1)
    with refused(2):
        db.c.insert_one({"firm": "x" * 1000, "tags": list(range(70_000))})
    with refused(2):
        db.c.update_one({"_id": "wide"}, {"$set": {"firm": "x" * 1000}})
    db.client.admin.command("controlJob", job, action="limit", docsPerSecond=0)
    await_format(1)
    wait_until(lambda: db.c.update_one({"_id": "wide"}, {"$set": {"firm": "x" * 1000}}))


def test_document_that_a_later_index_puts_past_the_limit_is_still_deleted(start):
    db = start().client.test
    db.c.insert_many([{"_id": "x" * 8000, "tags": list(range(20_000))}, {"_id": 1, "tags": [7]}])
    db.c.create_index("tags")
    assert db.c.update_many({"tags": 7}, {"$set": {"seen": True}}).modified_count == 2
    with refused(2):
        db.c.update_one({"tags": 8}, {"$push": {"tags": -1}})
    assert db.c.delete_one({"tags": 8}).deleted_count == 1
    assert db.c.distinct("tags") == [7]
    assert db.command("validate", "c")["valid"]


def test_long_projection_of_find_and_modify_obeys_the_time_limit(start):
    member = start("--threads", 1)
    collection = member.client.test.c
    collection.insert_one({"x": 1})

    def added(times, term):
        step = {"$add": ["$$value", term]}
        return {"$reduce": {"input": {"$range": [0, times]}, "initialValue": "$x", "in": step}}

    def project(expression, **options):
        fields = {"_id": 0, "y": expression}
        return collection.find_one_and_update({}, {"$inc": {"z": 1}}, fields, **options)

    assert project(added(100_000, 1)) == {"y": 100_001}
    with refused(50):  # On the network thread, the time limit could not end it.
        project(added(5000, added(5000, 1)), maxTimeMS=100)


def test_memory_of_regular_expressions(start):
    collection = start().client.test.c
    collection.insert_one({"text": "ab" * 600})
    swelling = bson.Regex("(?:(?:ab){30}){20}")
    with refused(146):
        collection.find_one({"text": {"$in": [swelling] * 400_000}})
    assert collection.count_documents({"text": {"$in": [swelling] * 1000}}) == 1


@pytest.mark.parametrize("stages", [[], [{"$limit": 1000}]], ids=["planned", "later stage"])
def test_costly_matches_obey_the_time_limit_and_leave_the_network_thread(start, stages):
    member = start("--threads", 1)
    collection = member.client.test.c
    collection.insert_many({"texts": ["a" * 19 + "!b"] * 1000} for _ in range(100))
    pipeline = [*stages, {"$match": {"texts": {"$regex": "^(a+)+b"}}}]
    with refused(50):
        collection.aggregate(pipeline, maxTimeMS=50)
    with Raw(member) as slow:
        slow.send(message({"aggregate": "c", "pipeline": pipeline, "cursor": {}, "$db": "test"}))
        running = {"currentOp": 1, "ns": "test.c"}
        wait_until(lambda: ask(member, running, "admin")["inprog"], "the query to be seen running")


def test_a_costly_update_pipeline_leaves_the_network_thread(start):
    member = start("--threads", 1)
    member.client.test.c.insert_many({"n": 1_000_000} for _ in range(50))
    total = {"$reduce": {"input": {"$range": [0, "$n"]}, "initialValue": 0, "in": "$$this"}}
    update = {"q": {}, "u": [{"$set": {f"a{i}": total for i in range(20)}}], "multi": True}
    with Raw(member) as slow:
        slow.send(message({"update": "c", "updates": [update], "$db": "test"}))
        running = {"currentOp": 1, "ns": "test.c"}
        (operation,) = wait_until(lambda: ask(member, running, "admin")["inprog"])
        ask(member, {"killOp": 1, "op": operation["opid"]}, "admin")
        assert slow.receive()["code"] == 11601
    assert ask(member, {"count": "c", "query": {"a0": {"$exists": True}}})["n"] == 0


def test_memory_per_query(start):
    collection = start().client.test.c
    collection.insert_many({"_id": i, "text": f"{i * 7 % 150:03}" + "x" * MIB} for i in range(150))
    with refused(292):
        next(collection.find(allow_disk_use=False).sort("text"))
    spilled = collection.find({}, {"_id": 1}).sort("text")
    assert [document["_id"] * 7 % 150 for document in spilled] == list(range(150))
    for pipeline in (
        [{"$group": {"_id": None, "all": {"$push": "$text"}}}],
        [{"$lookup": {"from": "c", "pipeline": [], "as": "all"}}],
        [{"$project": {"many": {"$range": [0, 2_000_000_000]}}}],
    ):
        with refused() as caught:
            list(collection.aggregate(pipeline))
        assert caught.value.code != 1
    with refused():
        collection.distinct("text")


def test_connections(start):
    member = start("--max-connections", 20)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(Raw(member)) for _ in range(300)]
        replies = [connection.command({"ping": 1}) for connection in connections]
        assert 10 < sum(reply is not None for reply in replies) <= 20


def test_cursors(start):
    member = start("--max-cursors", 5, "--cursor-idle-seconds", 2)
    find = {"find": "kept", "batchSize": 0}
    with Raw(member) as connection:
        first = connection.command(find)["cursor"]["id"]
        refusal = wait_until(lambda: connection.command(find).get("errorLabels"), interval=0)
        assert set(refusal) == OVERLOADED
        assert connection.command({"find": "kept"})["cursor"]["firstBatch"] == [{"_id": 1}]
        wait_until(lambda: connection.command(find)["ok"], "idle cursors to expire")
        assert connection.command({"getMore": first, "collection": "kept"})["code"] == 43


def test_memory_of_open_cursors(start):
    member = start("--cursor-memory-mb", 64)
    member.client.test.c.insert_many({"n": -i, "text": "x" * 100_000} for i in range(200))
    replies = [ask(member, {"find": "c", "sort": {"n": 1}, "batchSize": 1}) for _ in range(60)]
    assert replies[0]["ok"] and set(replies[-1]["errorLabels"]) == OVERLOADED


def test_long_requests_queue_up_to_a_limit_and_starve_no_short_one(start):
    member = start("--max-queued", 3)
    member.client.test.c.insert_many({} for _ in range(1000))
    slow = message({"validate": "c", "docsPerSecond": 1, "$db": "test"})
    with contextlib.ExitStack() as stack:
        for _ in range(10):
            stack.enter_context(Raw(member)).send(slow)
        probe = {"validate": "kept", "maxTimeMS": 100}
        assert set(wait_until(lambda: ask(member, probe).get("errorLabels"))) == OVERLOADED
        assert ask(member, {"count": "c", "query": {"a": None}})["n"] == 1000
    wait_until(
        lambda: ask(member, {"validate": "c"})["ok"], "the checks of departed clients to end"
    )


def test_clients_that_never_finish_a_message_or_take_a_reply(start):
    member = start("--buffer-mb", 64, "--patience-seconds", 2)
    assert insert(member, {"text": "x" * 15 * MIB}) is None
    large = message({"ping": 1, "$db": "test"}, sequence_section("a", [{"a": "x" * 15 * MIB}] * 3))
    with contextlib.ExitStack() as stack:
        for request in [message({"find": "c", "$db": "test"})] * 100 + [large[:-1]] * 30:
            stack.enter_context(Raw(member)).send(request)
            assert ask(member, {"count": "kept"})["n"] == 1
        wait_until(lambda: ask(member, {"serverStatus": 1})["queues"]["bufferedBytes"] == 0)
        assert ask(member, {"find": "c"})["ok"] == 1


def test_a_flood_of_large_writes_is_pushed_back_and_nothing_is_lost(start):
    member = start("--buffer-mb", 32)

    def write(number):
        documents = [{"_id": f"{number}.{i}", "text": "x" * MIB} for i in range(8)]
        refusals = 0
        while error := insert(member, *documents):
            assert OVERLOADED <= set(error["errorLabels"]), error
            refusals += 1
            time.sleep(0.05)
        return refusals

    with ThreadPoolExecutor(64) as pool:
        assert sum(pool.map(write, range(64))) > 0
    assert ask(member, {"count": "c"})["n"] == 64 * 8


@pytest.mark.parametrize("shape", ["in", "nin", "or", "many fields", "long values", "one value"])
def test_a_huge_list_that_every_index_could_serve(start, shape):
    member = start()
    collection = member.client.test.c
    collection.create_indexes([IndexModel([*"abcde", f"f{i}"]) for i in range(30)])
    collection.insert_many({"a": a, "b": 0, "c": 0, "d": 0, "e": 0} for a in (-1, 2, 3, "x"))
    evens = list(range(0, 2_400_000, 2))
    query, count = {
        "in": ({"a": {"$in": evens}}, 1),
        "nin": ({"a": {"$nin": evens}}, 3),
        "or": (
            {
                "$or": [
                    {"a": {"$in": evens[i : i + 200_000]}} for i in range(0, len(evens), 200_000)
                ]
            },
            1,
        ),
        "many fields": ({field: {"$in": evens[:230_000]} for field in "abcde"}, 1),
        "long values": ({"a": {"$in": [2, *(f"{i:<1600}" for i in range(9000))]}}, 1),
        "one value": ({"a": {"$lt": "y" * 15_000_000}}, 1),
    }[shape]
    assert ask(member, {"count": "c", "query": query}).get("n") == count


def test_an_update_of_many_long_paths(start):
    member = start()
    member.client.test.c.insert_one({"_id": 1, "k7": nest(171) | {"b": 1}})
    paths = {f"k{i // 2}" + ".a" * 169 + (".a", ".b")[i % 2]: 1 for i in range(44_000)}
    for statement in ({"q": {}, "u": {"$unset": paths}}, {"q": paths, "u": {"$set": {"n": 1}}}):
        ask(member, {"update": "c", "updates": [statement | {"upsert": True}]})
    assert member.client.test.c.find_one({"_id": 1}) == {"_id": 1, "k7": nest(170) | {"b": 1}}


@pytest.mark.parametrize("shape", ["paths", "$pull", "stages"])
def test_an_update_that_outgrows_a_requests_memory(start, shape):
    update = {
        "paths": lambda: {"$unset": {f"k{i}" + ".$[]" * 170: 1 for i in range(22_000)}},
        "$pull": lambda: {"$pull": {f"{i:x}": {} for i in range(1_200_000)}},
        "stages": lambda: [{"$set": {}}] * 600_000,
    }[shape]()
    reply = ask(start(), {"update": "c", "updates": [{"q": {}, "u": update}]})
    assert reply.get("writeErrors", [reply])[0].get("code") == 146, reply


def test_a_write_that_sorts_large_documents_without_an_index(start):
    collection = start().client.test.c
    for number in range(9):
        collection.insert_one({"_id": number, "due": -number, "body": "x" * 14_000_000})
    taken = collection.find_one_and_update({}, {"$set": {"n": 1}}, {"_id": 1}, sort=[("due", 1)])
    assert taken == {"_id": 8}
