"""Concurrent and retried writes: each statement runs once, as if alone."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from hammer import Hammer
from pymongo import ReturnDocument, UpdateOne
from pymongo.errors import BulkWriteError, DuplicateKeyError, OperationFailure, PyMongoError
from raw_wire import ask

THREADS = 8


def together(work):
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(work, range(THREADS)))


@pytest.mark.parametrize("selector", [{"_id": 1}, {"name": "counter"}])
def test_a_hot_document_loses_no_increment(db, selector):
    db.c.insert_one({"_id": 1, "name": "counter", "n": 0})

    def count(_):
        step = {"$inc": {"n": 1}}
        return [
            db.c.find_one_and_update(selector, step, return_document=ReturnDocument.AFTER)["n"]
            for _ in range(100)
        ]

    assert sorted(sum(together(count), [])) == list(range(1, THREADS * 100 + 1))


@pytest.mark.parametrize("indexed", [False, True])
def test_racing_upserts_make_one_document(db, indexed):
    if indexed:
        db.c.create_index("k")
    together(
        lambda _: [db.c.update_one({"k": k}, {"$inc": {"n": 1}}, upsert=True) for k in range(100)]
    )
    assert sorted((d["k"], d["n"]) for d in db.c.find()) == [(k, THREADS) for k in range(100)]


def test_a_queue_hands_out_each_item_once_and_in_order(db):
    db.c.insert_many([{"rank": (i * 37) % 400, "state": "open"} for i in range(400)])

    def take(_):
        ranks = []
        while item := db.c.find_one_and_update(
            {"state": "open"}, {"$set": {"state": "taken"}}, sort=[("rank", 1)]
        ):
            ranks.append(item["rank"])
        return ranks

    taken = together(take)
    assert all(ranks == sorted(ranks) for ranks in taken)
    assert sorted(sum(taken, [])) == list(range(400))


def test_racing_writers_cannot_share_a_unique_key(db):
    db.c.create_index("seat", unique=True, sparse=True)
    db.c.insert_many([{"_id": i} for i in range(THREADS)])

    def sit(me):
        sat = 0
        for _ in range(150):
            try:
                db.c.update_one({"_id": me}, {"$set": {"seat": 1}})
            except DuplicateKeyError:
                continue
            assert [d["_id"] for d in db.c.find({"seat": 1}).hint([("$natural", 1)])] == [me]
            db.c.update_one({"_id": me}, {"$unset": {"seat": 1}})
            sat += 1
        return sat

    assert sum(together(sit)) > 0


def test_a_statement_is_judged_by_its_final_keys(db):
    db.c.create_index("k", unique=True)
    db.c.insert_many([{"k": k} for k in range(5)])
    assert db.c.update_many({}, {"$inc": {"k": 1}}).modified_count == 5
    with pytest.raises(DuplicateKeyError):
        db.c.update_many({"k": {"$gt": 3}}, {"$set": {"k": 9}})
    assert sorted(d["k"] for d in db.c.find()) == [1, 2, 3, 4, 5]


def test_a_multi_update_is_atomic_and_beats_a_hot_document(db):
    db.c.insert_many([{"_id": i, "round": 0, "hits": 0} for i in range(3000)])

    def disturb():
        db.c.update_one({"_id": 7}, {"$inc": {"hits": 1}})
        assert len(db.c.distinct("round")) == 1

    with Hammer(disturb) as hammer:
        for _ in range(10):
            assert db.c.update_many({}, {"$inc": {"round": 1}}).modified_count == 3000
    assert db.c.find_one({"_id": 7}) == {"_id": 7, "round": 10, "hits": hammer.calls}


def test_a_batch_sees_its_own_writes(db):
    result = db.c.bulk_write([UpdateOne({"_id": 1}, {"$inc": {"n": 1}}, upsert=True)] * 3)
    assert (result.upserted_count, result.modified_count) == (1, 2)
    with pytest.raises(BulkWriteError) as failure:
        db.c.insert_many([{"_id": 2}, {"_id": 2}, {"_id": 3}], ordered=False)
    assert [error["index"] for error in failure.value.details["writeErrors"]] == [1]
    assert list(db.c.find().sort("_id")) == [{"_id": 1, "n": 3}, {"_id": 2}, {"_id": 3}]
    assert db.c.estimated_document_count() == 3


def test_a_retry_runs_once_even_on_another_leader(make_set):
    members = make_set(3)
    db = members.client.shop
    updates = [
        {"q": {"_id": i % 700}, "u": {"$inc": {"n": 1}}, "upsert": True} for i in range(1400)
    ]

    with members.client.start_session() as session:

        def send(number):
            body = {"update": "c", "updates": updates, "txnNumber": Int64(number)}
            reply = db.command(body, session=session)
            return reply["n"], reply["nModified"], reply.get("upserted")

        first = send(5)
        assert send(5) == first
        members.leader().kill()
        members.leader()
        with pytest.raises(PyMongoError):
            send(4)  # Stale, and it may also meet the dead leader.
        assert send(5) == first
        with pytest.raises(OperationFailure) as stale:
            send(4)
    assert stale.value.code == 225
    assert db.c.distinct("n") == [2]


@pytest.mark.parametrize("verb", ["find", "update"])
def test_a_long_expression_over_one_document_obeys_its_time_limit(db, verb):
    db.c.insert_one({"_id": 1, "n": 100_000})
    numbers = {"$range": [0, "$n"]}
    slow = {"$reduce": {"input": numbers, "initialValue": 0, "in": {"$size": numbers}}}
    body = {
        "find": {"filter": {"_id": 1, "$expr": slow}},
        "update": {"updates": [{"q": {"_id": 1}, "u": [{"$set": {"n": slow}}]}]},
    }
    with pytest.raises(OperationFailure) as stopped:
        db.command(verb, "c", maxTimeMS=20, **body[verb])
    assert stopped.value.code == 50


@pytest.mark.parametrize("many", [False, True])
def test_a_costly_filter_ends_and_loses_nothing_beside_other_writers(db, many):
    db.c.insert_many([{"_id": i, "n": 0, "size": 100_000} for i in range(3)])
    costly = {"$expr": {"$eq": [{"$size": {"$range": [0, "$size"]}}, 100_000]}}
    update = db.c.update_many if many else db.c.update_one
    with Hammer(lambda: db.c.update_one({"_id": 3}, {"$inc": {"size": -1, "n": 1}}, True)) as other:
        db.c.update_one({"_id": 3}, {"$set": {"size": 99_999}}, upsert=True)
        changed = sum(update(costly, {"$inc": {"n": 1}}).modified_count for _ in range(10))
    assert changed == (30 if many else 10)
    assert sum(document["n"] for document in db.c.find()) == changed + other.calls


@pytest.mark.parametrize("layout", [{}, {"storageFormat": 2, "clusterBy": "owner.firm"}])
def test_the_old_fields_in_the_log_give_every_old_key(shared_set, db, layout):
    db.command("create", "c", **layout)
    db.c.create_index("lines.sku")
    db.c.create_index("due", partialFilterExpression={"open": True})
    document = {"owner": {"firm": 1}, "lines": [{"sku": 1}, {"sku": 2}], "due": 1, "open": True}
    changes = [
        {"$set": {"open": False}},
        {"$set": {"owner.firm": 2}},
        {"$pop": {"lines": 1}},
        {"$unset": {"note": 1}},  # What is left is exactly the old fields.
        {"$set": {"lines": [{"sku": sku} for sku in range(500)]}},  # Too large to be carried next.
    ]
    db.c.insert_many({"_id": i, **document, "note": "x"} for i in range(2 * len(changes)))
    for i, change in enumerate(changes * 2):
        db.c.update_one({"_id": i}, change)
    for i in range(len(changes)):
        db.c.delete_one({"_id": i})
    assert [found["_id"] for found in db.c.find({"note": None})] == [8]
    position = db.client.admin.command("pinSnapshot")["position"]
    for member in shared_set.members:
        assert member.client[db.name].command("validate", "c", atPosition=position)["valid"]


@pytest.mark.parametrize(
    "command",
    [
        {"dropIndexes": "new", "index": "a_1"},
        {"collMod": "new"},
        {"grantRolesToUser": "new", "roles": ["read"]},
    ],
)
def test_a_leader_without_a_quorum_does_not_deny_what_a_successor_could_have_made(
    make_set, command
):
    members = make_set(3)
    leader, followers = members.leader(), members.followers()
    assert ask(leader, command)["codeName"] in {"NamespaceNotFound", "UserNotFound"}
    for follower in followers:
        follower.pause()
    assert "topologyVersion" in ask(leader, command)  # Only errors of leadership carry one.
