"""TTL indexes."""

import time
from datetime import UTC, datetime, timedelta

import pytest
from bson import Timestamp
from harness import underway, wait_until
from pymongo import UpdateOne


def ago(seconds):
    return datetime.now(UTC) - timedelta(seconds=seconds)


def ids(collection):
    return {row["_id"] for row in collection.find()}


@pytest.mark.parametrize("direction", [1, -1])
def test_only_old_dates_inside_the_filter_expire(db, direction):
    gone = {"old": ago(200), "ancient": datetime(1900, 1, 1), "array": [ago(0), ago(200), ago(300)]}
    kept = {"new": ago(0), "number": 5, "text": "2001", "null": None, "stamp": Timestamp(1, 1)}
    db.c.insert_many({"_id": k, "a": {"at": v}, "draft": True} for k, v in (gone | kept).items())
    db.c.insert_many([{"_id": "issued", "a": {"at": ago(200)}}, {"_id": "none", "draft": True}])
    options = {"partialFilterExpression": {"draft": True}, "hidden": direction < 0}
    db.c.create_index([("a.at", direction)], name="ttl", expireAfterSeconds=100.5, **options)
    assert db.c.index_information()["ttl"]["expireAfterSeconds"] == 100
    wait_until(lambda: not ids(db.c) & set(gone), "expiry")
    assert ids(db.c) == {*kept, "issued", "none"}


def test_an_id_that_looks_like_an_operator_expires(db):
    db.c.insert_many({"_id": id_, "at": ago(200)} for id_ in ({"$id": 1}, {"$ref": "c"}, 7))
    db.c.create_index("at", expireAfterSeconds=100)
    wait_until(lambda: db.c.count_documents({}) == 0, "expiry")


def test_coll_mod_sets_and_changes_the_period(db):
    def modify(seconds):
        return db.command("collMod", "c", index={"name": "at_1", "expireAfterSeconds": seconds})

    db.c.insert_many({"_id": age, "at": ago(age)} for age in (0, 1000, 3000))
    db.c.create_index("at")
    assert modify(2000)["expireAfterSeconds_new"] == 2000
    wait_until(lambda: ids(db.c) == {0, 1000}, "expiry")
    again = {"key": {"at": 1}, "expireAfterSeconds": 1}
    assert db.command("createIndexes", "c", indexes=[again], check=False)["code"] == 85
    assert modify(500)["expireAfterSeconds_old"] == 2000
    wait_until(lambda: ids(db.c) == {0}, "expiry")


def renew_the_oldest(collection):
    """Renews some of the 500 documents that expiry deletes next. Returns how many were in time."""
    expired = {"at": {"$lt": ago(1000)}}
    if (oldest := collection.find_one(expired, sort=[("at", 1)])) is None:
        return 0
    near = [{"_id": oldest["_id"] + ahead} | expired for ahead in range(480, 0, -20)]
    renewals = [UpdateOne(each, {"$set": {"at": ago(0)}}) for each in near]
    return collection.bulk_write(renewals).modified_count


def test_a_document_that_was_renewed_or_a_period_that_was_lengthened_holds(db):
    def expire_after(seconds):
        db.command("collMod", "c", index={"name": "at_1", "expireAfterSeconds": seconds})

    count = 40_000
    db.c.create_index("at", expireAfterSeconds=10**7)
    renewed = 0
    for first in range(0, 20 * count, count):  # Expiry may win every race of a round.
        db.c.insert_many({"_id": first + i, "at": ago(10**6 - first - i)} for i in range(count))
        expire_after(1000)
        wait_until(lambda n=first: not db.c.find_one({"_id": n}), "expiry to begin", interval=0)
        renewed += sum(renew_the_oldest(db.c) for _ in range(20))
        expire_after(10**7)
        if renewed:
            break
    left = db.c.count_documents({})
    time.sleep(1.5)
    assert db.c.count_documents({}) == left
    expire_after(1000)
    wait_until(lambda: not db.c.find_one({"at": {"$lt": ago(1000)}}), "expiry to end")
    assert db.c.count_documents({}) == renewed > 0


def test_a_new_leader_goes_on_and_every_member_follows(make_set):
    members = make_set(3)
    sessions = members.client.shop.sessions
    sessions.insert_many([{"_id": "soon", "at": ago(-2)}, {"_id": "later", "at": ago(-1000)}])
    underway(
        "index", "create", "shop.sessions", "at", "--expire-after-seconds", 0, "--uri", members.uri
    )
    members.leader().restart()
    for member in members.members:
        wait_until(lambda m=member: ids(m.client.shop.sessions) == {"later"}, "expiry")
    underway("index", "verify", "--uri", members.uri)
