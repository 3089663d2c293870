"""Validators: their levels and actions, their errors, and the writes that they judge."""

import time
from pathlib import Path

import pytest
from bson import json_util
from harness import wait_until
from pymongo.errors import BulkWriteError
from raw_wire import Raw, message
from refusals import refused
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, counts, load, running, slow_one
from transaction_tools import TRANSIENT, RawTransaction, insert

INVALID = 121
POSITIVE = {"n": {"$gt": 0}}
# Each line has a validator, a document, and the details of MongoDB 7.0's refusal.
RECORDED = Path(__file__).with_name("validation_errors.jsonl")


def options(db):
    return next(db.list_collections(filter={"name": "c"}))["options"]


def test_errors_have_the_details_that_mongodb_gives(db):
    db.create_collection("c")
    for line in RECORDED.read_text().splitlines():
        validator, document, details = json_util.loads(line)
        db.command("collMod", "c", validator=validator)
        [error] = db.command("insert", "c", documents=[{"_id": 1} | document])["writeErrors"]
        assert error["code"] == INVALID
        assert error["errInfo"] == {"failingDocumentId": 1, "details": details}, validator


def test_every_kind_of_write_is_judged_and_a_statement_fails_whole(db):
    c = db.create_collection("c", validator=POSITIVE)
    with pytest.raises(BulkWriteError):
        c.insert_many([{"_id": n, "n": n} for n in (2, 0, 1)], ordered=False)
    for write in [
        lambda: c.update_many({}, {"$inc": {"n": -1}}),
        lambda: c.update_one({"_id": 1}, [{"$unset": "n"}]),
        lambda: c.update_one({"_id": 3}, {"$set": {"n": 0}}, upsert=True),
        lambda: c.replace_one({"_id": 1}, {}),
        lambda: c.find_one_and_update({}, {"$set": {"n": 0}}),
    ]:
        with refused(INVALID):
            write()
    assert list(c.find().sort("_id")) == [{"_id": 1, "n": 1}, {"_id": 2, "n": 2}]


def test_levels_and_actions(db, shared_set):
    db.c.insert_one({"_id": 1, "n": -5})
    db.command("collMod", "c", validator=POSITIVE)
    assert options(db) == {
        "validator": POSITIVE,
        "validationLevel": "strict",
        "validationAction": "error",
    }

    def accepts(n, id_=1):
        update = {"q": {"_id": id_}, "u": {"n": n}, "upsert": True}
        return "writeErrors" not in db.command("update", "c", updates=[update])

    assert accepts(-5) and not accepts(-4)
    db.command("collMod", "c", validationLevel="moderate")
    assert [accepts(-4), accepts(0, id_=2), accepts(1), accepts(0)] == [True, False, True, False]
    db.command("collMod", "c", validationAction="warn")
    assert accepts(0)
    wait_until(lambda: f"would fail the validation of {db.name}.c" in shared_set.leader().log())
    db.command("collMod", "c", validationAction="error", validationLevel="off")
    assert accepts(0, id_=2)
    db.command("collMod", "c", validationLevel="strict", validator={})
    assert accepts(0, id_=3) and "validator" not in options(db)


def test_now_is_the_time_of_the_write(db):
    db.create_collection("c", validator={"$expr": {"$lte": ["$at", "$$NOW"]}})
    db.c.insert_one({})
    time.sleep(0.01)
    db.c.update_one({}, {"$currentDate": {"at": True}})
    with refused(INVALID):
        db.c.update_one({}, [{"$set": {"at": {"$add": ["$$NOW", 3_600_000]}}}])


@pytest.mark.parametrize(
    ("given", "code"),
    [
        ({"validator": {"$nonsense": 1}}, 2),
        ({"validator": {"$jsonSchema": {"format": "email"}}}, 9),
        ({"validator": {"$jsonSchema": {"required": []}}}, 9),
        ({"validator": {"$jsonSchema": {"properties": {"a": 1}}}}, 14),
        ({"validator": {"a": "x" * 300_000}}, 2),
        ({"validationLevel": "lax"}, 2),
    ],
)
def test_a_bad_validator_creates_nothing(db, given, code):
    with refused(code):
        db.command("create", "c", **given)
    assert db.list_collection_names() == []


def test_create_may_be_repeated_only_with_the_same_validator(db):
    for _ in range(2):
        db.command("create", "c", validator=POSITIVE)
    with refused(48):
        db.command("create", "c", validator={"n": 1})


def test_a_long_explanation_is_cut(db):
    db.create_collection("c", validator={"$or": [{"a": n} for n in range(1000)]})
    with refused(INVALID) as caught:
        db.c.insert_one({"a": "x" * 10_000})
    assert "truncated" in caught.value.details["errInfo"]["details"]["note"]


def test_a_schema_finds_the_documents_that_it_would_refuse(db):
    db.c.insert_many([{"_id": 1, "a": 1, "b": "x"}, {"_id": 2, "a": 1}, {"_id": 3, "a": 1, "b": 0}])
    db.c.create_index("a")
    schema = {"$jsonSchema": {"required": ["b"], "properties": {"b": {"type": "string"}}}}
    assert db.c.distinct("_id", {"$nor": [schema]}) == [2, 3]
    assert db.c.count_documents({"a": 1} | schema) == 1
    assert len(list(db.c.aggregate([{"$set": {"b": "y"}}, {"$match": schema}]))) == 3


def test_a_transaction_never_commits_past_a_validator(db, shared_set):
    leader, early, late = shared_set.leader(), RawTransaction(), RawTransaction()
    db.create_collection("c")
    assert early.start(leader, insert("c", 1), db.name)["n"] == 1
    db.command("collMod", "c", validator=POSITIVE)
    assert early.commit(leader)["errorLabels"] == [TRANSIENT]
    assert late.start(leader, insert("c", 2), db.name)["writeErrors"][0]["code"] == INVALID
    assert db.c.count_documents({}) == 0


def test_the_next_leader_has_the_validator_and_a_jobs_leave_to_bypass_it(make_set):
    members = make_set(3, SMALL_ATOMIC)
    c, leader = load(members.client.test.c), members.leader()
    c.database.command("collMod", "c", validator={"n": 0})
    update = {"q": {}, "u": [{"$set": {"n": slow_one(c, 3)}}], "multi": True}
    job = {"update": "c", "updates": [update], "bypassDocumentValidation": True, **AS_JOB}
    with Raw(leader) as connection:
        connection.send(message(job | {"$db": "test"}))
        wait_until(lambda: running(leader, 1))
        leader.kill()
    wait_until(lambda: counts(c) == {1: ROWS})
    members.kill_all()
    members.start()
    with refused(INVALID):
        members.new_client().test.c.insert_one({})
