"""Answers that the plan, or the way to a date, must not change."""

from datetime import datetime

import pytest
from bson import Decimal128, Int64, encode
from pymongo.errors import OperationFailure
from refusals import refused

TENS = [Decimal128("10.00"), 10.0, Decimal128("10"), Int64(10), 10]


@pytest.mark.parametrize("nest", [lambda ten: ten, lambda ten: {"a": [ten]}])
def test_the_plan_does_not_choose_among_equal_numbers(db, nest):
    db.c.insert_many({"_id": n, "due": -n, "total": nest(ten)} for n, ten in enumerate(TENS))
    db.c.create_index("due")
    db.c.create_index("total")
    picks = {name[1:]: {name: "$total"} for name in ("$min", "$max", "$addToSet")}
    ten = nest(10)
    for hint in ("_id_", "due_1", "total_1", {"$natural": -1}):
        [group] = db.c.aggregate([{"$group": {"_id": "$total"} | picks}], hint=hint)
        assert encode(group) == encode({"_id": ten, "min": ten, "max": ten, "addToSet": [ten]})
        [group] = db.c.aggregate([{"$group": {"_id": "$total"}}], hint=hint)
        assert encode(group) == encode({"_id": ten})
        values = db.command("distinct", "c", key="total", hint=hint)["values"]
        assert encode({"v": values}) == encode({"v": [ten]})


@pytest.mark.parametrize(
    ("zone", "local", "utc"),
    [
        ("Europe/Berlin", "2021-10-31T02:30", "2021-10-31T01:30"),
        ("America/New_York", "2017-11-05T01:00", "2017-11-05T05:00"),
    ],
)
def test_a_time_that_occurs_twice_is_read_as_on_mongodb(db, zone, local, utc):
    db.c.insert_one({})
    date = {"$dateFromString": {"dateString": local, "timezone": zone}}
    assert db.c.find_one({}, {"date": date})["date"] == datetime.fromisoformat(utc)


@pytest.mark.parametrize(
    ("zone", "start", "days", "end"),
    [
        ("America/New_York", "2017-11-06T06:00", -1, "2017-11-05T06:00"),
        ("America/New_York", "2017-11-04T05:00", 1, "2017-11-05T05:00"),
        ("Europe/Berlin", "2021-10-30T00:30", 1, "2021-10-31T00:30"),
        ("Europe/Berlin", "2021-11-01T01:30", -1, "2021-10-31T01:30"),
    ],
)
def test_adding_days_into_a_repeated_hour_keeps_the_offset(db, zone, start, days, end):
    db.c.insert_one({"at": datetime.fromisoformat(start)})
    date = {"$dateAdd": {"startDate": "$at", "unit": "day", "amount": days, "timezone": zone}}
    assert db.c.find_one({}, {"date": date})["date"] == datetime.fromisoformat(end)


def test_the_collection_of_users_is_refused_and_not_empty(shared_set):
    with refused(naming="usersInfo"):
        shared_set.client.admin.system.users.count_documents({})


def test_a_day_whose_midnight_occurs_twice_begins_at_the_first(db):
    db.c.insert_one({"at": datetime(2021, 10, 28, 21, 30)})
    day = {"$dateTrunc": {"date": "$at", "unit": "day", "timezone": "Asia/Amman"}}
    assert db.c.find_one({}, {"day": day})["day"] == datetime(2021, 10, 28, 21)


@pytest.mark.parametrize("hint", ["a_1", {"$natural": 1}])
def test_the_plan_does_not_decide_whether_an_expression_fails(db, hint):
    db.c.create_index("a")
    db.c.insert_many({"_id": i, "a": i // 3, "qty": int(i != 4)} for i in range(9))
    share = {"$divide": [1, "$qty"]}

    def outcome(*stages):
        try:
            return len(list(db.c.aggregate(list(stages), hint=hint)))
        except OperationFailure as error:
            assert "zero" in str(error)
            return "fails"

    match, by_a = {"$match": {"$expr": share}}, {"$sort": {"a": 1}}
    assert outcome(match, by_a, {"$limit": 3}) == 3
    assert outcome(match, by_a, {"$limit": 6}) == "fails"
    assert outcome(match, {"$group": {"_id": "$a"}}) == "fails"
    assert outcome(by_a, {"$group": {"_id": "$a", "share": {"$first": share}}}) == "fails"
    with pytest.raises(OperationFailure, match="zero"):
        db.command("distinct", "c", key="a", query={"$expr": share}, hint=hint)


@pytest.mark.parametrize("indexes", [[], ["day"], ["firm", "day"]])
def test_an_expression_fails_only_on_a_document_that_is_reached(db, indexes):
    db.c.insert_many(
        {"_id": i, "firm": i % 2, "day": i, "lines": [1], "qty": int(i != 4)} for i in range(200)
    )
    for field in indexes:
        db.c.create_index(field)
    query = {"firm": 0, "$expr": {"$divide": [1, "$qty"]}}

    def first(count):
        stages = [{"$match": query}, {"$sort": {"day": 1}}, {"$unwind": "$lines"}]
        return [found["_id"] for found in db.c.aggregate([*stages, {"$limit": count}])]

    assert first(2) == [0, 2]
    with pytest.raises(OperationFailure, match="zero"):
        first(3)
    for expected in (0, 2):
        assert db.c.find_one_and_delete(query, sort=[("day", 1)])["_id"] == expected
    with pytest.raises(OperationFailure, match="zero"):
        db.c.find_one_and_delete(query, sort=[("day", 1)])


@pytest.mark.parametrize("index", [None, ["firm"], ["age", "firm", "_id"]])
def test_a_join_fails_only_on_a_document_that_is_reached(db, index):
    """The last firm's failing invoice comes after a part of its matches has been handed on."""
    db.firms.insert_many({"_id": i} for i in range(3))
    db.c.insert_many(
        {"_id": i, "firm": i % 3, "day": i, "age": -i, "qty": int(i != 20), "pad": "x" * 300_000}
        for i in range(42)
    )
    if index:
        db.c.create_index(index)

    def joined(*stages):
        join = {"from": "c", "localField": "_id", "foreignField": "firm", "as": "c"}
        join["pipeline"] = [{"$match": {"$expr": {"$divide": [1, "$qty"]}}}, *stages]
        found = db.firms.aggregate([{"$lookup": join}, {"$unwind": "$c"}])
        return sorted(each["c"]["_id"] for each in found)

    assert joined({"$sort": {"day": 1}}, {"$limit": 1}) == [0, 1, 2]
    assert joined({"$match": {"day": {"$ne": 20}}}) == [i for i in range(42) if i != 20]
    with pytest.raises(OperationFailure, match="zero"):
        joined()
