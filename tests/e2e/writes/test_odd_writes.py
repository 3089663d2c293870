"""Writes whose sizes or order of statements no ordinary workload has."""

import time

import pytest
from harness import wait_until
from pymongo import UpdateMany, UpdateOne
from pymongo.errors import BulkWriteError, OperationFailure
from statement_tools import AS_JOB


@pytest.mark.parametrize(
    "last",
    [
        UpdateMany({"k": 1}, {"$inc": {"n": 1}}),
        UpdateMany({"$expr": {"$eq": [{"$abs": "$n"}, 1]}}, {"$set": {"n": 2}}),
        UpdateOne({"$expr": {"$eq": [{"$abs": "$n"}, 1]}}, {"$set": {"n": 2}}),
    ],
)
@pytest.mark.parametrize("stored", [0, "text"])
def test_a_statement_does_not_fail_on_a_version_that_its_request_replaced(db, last, stored):
    steps = [UpdateOne({"k": 1}, {"$set": {"n": n}}) for n in ("words", 1)] + [last]
    for _ in range(20):
        db.c.replace_one({"_id": 1}, {"k": 1, "n": stored}, upsert=True)
        assert db.c.bulk_write(steps).modified_count == 3
        assert db.c.find_one()["n"] == 2


def test_errors_that_quote_large_values_leave_the_leader_running(shared_set, db):
    db.c.insert_one({"_id": 1, "text": "é" * 4_000_000})
    leader = shared_set.leader()
    failing = [
        {"$toInt": "$text"},
        {"$dateToString": {"date": "$$NOW", "timezone": "$text"}},
        {"$dateAdd": {"startDate": "$$NOW", "unit": "$text", "amount": 1}},
    ]
    steps = [UpdateOne({"_id": 1}, [{"$set": {"n": each}}]) for each in failing] * 10
    with pytest.raises(BulkWriteError) as refused:
        db.c.bulk_write(steps + [UpdateOne({"_id": 1}, {"$set": {"n": 1}})], ordered=False)
    assert len(refused.value.details["writeErrors"]) == len(steps)
    assert "?" not in refused.value.details["writeErrors"][1]["errmsg"]
    assert db.c.find_one({}, {"text": 0}) == {"_id": 1, "n": 1}
    assert shared_set.leader() is leader


def await_word_from_all(client):
    """Until then a long cluster value counts in full."""
    wait_until(
        lambda: all(each["health"] for each in client.admin.command("replSetGetStatus")["members"])
    )


def test_a_long_cluster_value_is_taken_while_a_follower_restarts(make_set):
    members = make_set(3)
    db = members.client.test
    db.command("create", "c", storageFormat=2, clusterBy="firm")
    db.c.create_index("tags")
    for member in members.members:
        await_word_from_all(member.client)
    members.followers()[0].restart()
    for _ in range(15):
        db.c.insert_one({"firm": "f" * 1_000_000, "tags": list(range(100))})
        time.sleep(0.03)


def test_a_long_cluster_value_is_not_copied_into_every_index_entry(db):
    await_word_from_all(db.client)
    db.command("create", "c", storageFormat=2, clusterBy="firm")
    db.c.create_index("tags")
    db.c.insert_one({"_id": 1, "firm": "f" * 100_000, "tags": list(range(1000))})
    # The size of the memtables, which compression does not hide.
    assert db.client.admin.command("serverStatus")["storageEngine"]["memtableBytes"] < 80 << 20
    assert db.c.count_documents({"tags": 999}) == 1


@pytest.mark.parametrize("migrated", [False, True])
def test_long_cluster_values_are_found_and_sorted_like_any_other(db, migrated):
    firms = [letter * size for letter in "ab" for size in (1, 1019, 1020, 5000)]
    if not migrated:
        db.command("create", "c", storageFormat=2, clusterBy="firm")
    db.c.insert_many([{"_id": -i, "firm": firm} for i, firm in enumerate(firms)])
    if migrated:
        db.command("migrate", "c", to=2, clusterBy="firm")
        wait_until(lambda: db.command("collStats", "c")["storageFormat"] == 2)

    def found(selector):
        return [document["firm"] for document in db.c.find(selector).sort("firm")]

    for i, firm in enumerate(firms):
        assert found({"firm": firm}) == found({"firm": firm, "_id": -i}) == [firm]
        assert found({"firm": {"$gt": firm}}) == firms[i + 1 :]
    assert found({"firm": []}) == found({"firm": None}) == []
    assert sorted(db.c.distinct("firm")) == firms
    assert db.c.update_many({}, [{"$set": {"firm": {"$concat": ["$firm", "!"]}}}]).modified_count
    assert found({}) == [firm + "!" for firm in firms]
    assert db.command("validate", "c")["valid"]


@pytest.mark.parametrize("verb", ["delete", "update"])
def test_a_small_statement_that_removes_vast_index_entries_is_logged_in_parts(make_set, verb):
    db = make_set(1).client.test
    db.c.create_index([("tags", 1), ("text", 1)])
    db.c.insert_many({"text": f"{n:<4000}", "tags": list(range(1000))} for n in range(80))
    before = db.command("pinSnapshot")["position"]
    if verb == "delete":
        assert db.c.delete_many({}, **AS_JOB).deleted_count == 80
    else:
        unset = {"$unset": {"text": 1, "tags": 1}}
        assert db.c.update_many({}, unset, **AS_JOB).modified_count == 80
    assert db.command("pinSnapshot")["position"] - before > 2
    assert db.c.count_documents({"tags": 7}) == 0


def test_a_positional_projection_of_the_new_document_is_refused_before_the_write(db):
    db.c.insert_one({"_id": 1, "lines": [{"open": 1, "n": 1}, {"open": 1, "n": 2}]})
    pay = ({"lines.open": 1}, {"$set": {"lines.$.open": 0}}, {"lines.$": 1})
    with pytest.raises(OperationFailure, match="positional projection") as failure:
        db.c.find_one_and_update(*pay, return_document=True)
    assert failure.value.code == 2
    assert db.c.find_one_and_update(*pay) == {"_id": 1, "lines": [{"open": 1, "n": 1}]}


def test_timestamps_grow_from_one_leader_to_the_next(make_set):
    members = make_set(3)
    stamp = {"$currentDate": {"at": {"$type": "timestamp"}}}
    stamps = []
    for _ in range(4):
        for _ in range(3):
            collection = members.client.test.c
            found = collection.find_one_and_update({}, stamp, upsert=True, return_document=True)
            stamps.append(found["at"])
        members.wait_until_healthy()
        members.leader().client.admin.command("replSetStepDown", 1)
    assert stamps == sorted(set(stamps))


def test_every_error_of_a_large_batch_names_its_key(db):
    db.c.create_index("email", unique=True)
    emails = [f"{n}@example.org" for n in range(9000)]
    db.c.insert_many({"email": email} for email in emails)
    with pytest.raises(BulkWriteError) as refused:
        db.c.insert_many(({"email": email} for email in emails), ordered=False)
    errors = refused.value.details["writeErrors"]
    assert [each.get("keyValue") for each in errors] == [{"email": email} for email in emails]
    assert all("E11000" in each["errmsg"] for each in errors)
