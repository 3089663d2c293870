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
    for hint in ("_id_", "due_1", "total_1", {"$natural": 1}):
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
        ("America/New_York", "2017-11-05T01:00", "2017-11-05T06:00"),
        ("America/Santiago", "2021-04-03T23:30", "2021-04-04T02:30"),
        ("Australia/Hobart", "2021-04-04T02:30", "2021-04-03T15:30"),
        ("Australia/Sydney", "2021-04-04T02:30", "2021-04-03T16:30"),
        ("America/Caracas", "2007-12-09T02:45", "2007-12-09T06:45"),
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


def evaluate(db, expression):
    db.c.insert_one({})
    return db.c.find_one({}, {"value": expression})["value"]


@pytest.mark.parametrize(
    "text",
    ["2026-01-32", "2026-03-2026", "2026045", "2026-03-05T10:30+25:00", "2026-03-05T10:30+01:75"],
)
def test_text_that_is_no_date_is_not_read_as_another(db, text):
    assert evaluate(db, {"$convert": {"input": text, "to": "date", "onError": None}}) is None


@pytest.mark.parametrize(
    ("text", "form", "date"),
    [
        ("2026-W10", "%Y-W%V", None),
        ("2026-03-05 4", "%Y-%m-%d %u", None),
        ("2026-03-05", "%G-%m-%d", None),
        ("2026-03-05", "%Y-%M-%d", None),
        ("2026-W10-4", "%G-W%V-%u", datetime(2026, 3, 5)),
        ("2026-03-05 063", "%Y-%m-%d %j", datetime(2026, 3, 5)),
        ("2026 063 03-05", "%Y %j %m-%d", datetime(2026, 3, 5)),
        ("2026-03-05 -60 -0100", "%Y-%m-%d %Z %z", datetime(2026, 3, 5, 1)),
    ],
)
def test_a_format_drops_and_guesses_no_part(db, text, form, date):
    read = {"$dateFromString": {"dateString": text, "format": form, "onError": None}}
    assert evaluate(db, read) == date


@pytest.mark.parametrize(("day", "hours", "utc"), [(29, 12, (29, 10)), (30, -35, (28, 12))])
def test_milliseconds_carry_into_the_local_time(db, day, hours, utc):
    parts = {"year": 2026, "month": 3, "day": day, "timezone": "Europe/Berlin"}
    date = evaluate(db, {"$dateFromParts": parts | {"millisecond": hours * 3_600_000 + 1}})
    assert date == datetime(2026, 3, *utc, microsecond=1000)


def test_hours_are_counted_on_the_local_clock(db):
    ends = {"startDate": datetime(2016, 5, 1, 5, 45), "endDate": datetime(2016, 5, 1, 10, 26)}
    assert evaluate(db, {"$dateDiff": ends | {"unit": "hour", "timezone": "America/Caracas"}}) == 5


@pytest.mark.parametrize(
    ("old", "update", "new"),
    [
        (Decimal128("5"), {"$inc": {"a": Decimal128("0.00")}}, Decimal128("5")),
        (Decimal128("5.0"), {"$mul": {"a": 1.0}}, Decimal128("5.0")),
        (0.0, {"$mul": {"a": -1}}, 0.0),
        (5, {"$mul": {"a": 1.0}}, 5.0),
    ],
)
def test_arithmetic_that_keeps_a_value_keeps_its_digits(db, old, update, new):
    db.c.insert_one({"a": old})
    db.c.update_one({}, update)
    assert encode(db.c.find_one({}, {"_id": 0})) == encode({"a": new})


@pytest.mark.parametrize(
    ("other", "inserted"),
    [({"a": 1}, {"a": 1}), ({"a": {"$in": []}}, {"a": 1}), ({"a": 2}, {}), ({"b": 1}, {})],
)
def test_an_upsert_copies_the_one_value_that_an_or_lists(db, other, inserted):
    db.c.update_one({"$or": [{"a": 1}, other]}, {"$set": {"n": 1}}, upsert=True)
    assert db.c.find_one({}, {"_id": 0, "n": 0}) == inserted


def test_a_command_that_cannot_read_the_users_does_not_find_them_empty(shared_set):
    with refused(naming="usersInfo"):
        shared_set.client.admin.system.users.distinct("user")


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


@pytest.mark.parametrize("index", [None, [("day", 1)], [("day", -1)], [("firm", 1), ("day", -1)]])
@pytest.mark.parametrize("sort", [None, [("firm", 1)]])
@pytest.mark.parametrize("bad", [0, 4])
def test_a_failure_comes_after_the_matches_that_tie_with_it(db, index, sort, bad):
    db.c.insert_many({"_id": n, "firm": 1, "day": n, "qty": int(n != bad)} for n in range(5))
    if index:
        db.c.create_index(index)
    query = {"firm": {"$gte": 0}, "day": {"$gte": 0}, "$expr": {"$divide": [1, "$qty"]}}
    assert len(list(db.c.find(query, sort=sort, limit=4))) == 4
    stages = [{"$match": query}, {"$unwind": "$day"}, {"$limit": 4}]
    assert len(list(db.c.aggregate(stages))) == 4
    assert db.command("count", "c", query=query, limit=4)["n"] == 4
    assert db.c.find_one_and_update(query, {"$set": {"seen": True}}, sort=sort)["_id"] != bad
    with refused(naming="zero"):
        list(db.c.find(query, sort=sort, limit=5))


def test_a_join_by_chance_answers_alike_with_a_hash_table(db):
    """The last firm's failing invoice comes after a part of its matches has been handed on."""
    db.firms.insert_many({"_id": n} for n in range(3))
    db.c.insert_many(
        {"_id": n, "firm": n % 3, "qty": int(n != 62), "pad": "x" * 150_000} for n in range(72)
    )
    stages = [{"$match": {"$expr": {"$divide": [1, "$qty"]}}}, {"$set": {"luck": {"$rand": {}}}}]
    join = {"from": "c", "localField": "_id", "foreignField": "firm", "as": "c"}
    join["pipeline"] = [*stages, {"$limit": 22}]
    found = db.firms.aggregate([{"$lookup": join}, {"$unwind": "$c"}, {"$count": "n"}])
    assert list(found) == [{"n": 66}]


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


def test_indexes_keep_the_guard_beside_a_nested_or(db):
    inner = [{"status": "open", "$expr": {"$divide": [1, "$count"]}}, {"flagged": True}]
    query = {"$or": [{"count": {"$ne": 0}, "$or": inner}, {"customer": 7}]}
    db.c.insert_many({"_id": n, "status": "open", "customer": 7 + n, "count": n} for n in range(2))
    db.c.insert_one({"status": "paid", "count": 1})
    for field in ("status", "flagged", "customer"):
        db.c.create_index(field)
    assert sorted(each["_id"] for each in db.c.find(query)) == [0, 1]
    assert db.c.update_many(query, {"$inc": {"seen": 1}}).matched_count == 2


def test_an_index_does_not_choose_among_equal_strings(db):
    caseless = {"locale": "en", "strength": 2}
    db.c.insert_many({"_id": n, "a": "ann" if n < 500 else "ANN"} for n in range(1000))
    ends = {name: {f"${name}": "$a"} for name in ("min", "max", "addToSet")}

    def answers():
        groups = [{"_id": "$a"}, {"_id": None, **ends}]
        return db.c.distinct("a", collation=caseless), [
            list(db.c.aggregate([{"$group": group}], collation=caseless)) for group in groups
        ]

    before = answers()
    db.c.create_index("a", collation=caseless)
    assert answers() == before


@pytest.mark.parametrize("other_branch", [False, True])
@pytest.mark.parametrize("sort", ["day", ("score", {"$meta": "textScore"})], ids=["day", "score"])
def test_a_sorted_search_fails_only_on_a_document_that_is_reached(db, sort, other_branch):
    memos = ["repair" + " roof" * n for n in range(8)] + ["paint"] * 2
    db.c.insert_many({"_id": n, "day": n, "memo": memo, "count": 1} for n, memo in enumerate(memos))
    db.c.create_index([("memo", "text")])
    search, bad = {"$text": {"$search": "repair"}}, 5
    if other_branch:
        search, bad = {"$or": [search, {"_id": {"$gte": 8}}]}, 9
    db.c.update_one({"_id": bad}, {"$set": {"count": 0}})
    query = search | {"$expr": {"$divide": [9, "$count"]}}
    assert [each["_id"] for each in db.c.find(query, sort=[sort], limit=bad)] == list(range(bad))
    with refused(naming="zero"):
        list(db.c.find(query, sort=[sort], limit=bad + 1))


@pytest.mark.parametrize("sort", [None, ["firm"], [("score", {"$meta": "textScore"})]])
def test_a_search_puts_a_failure_after_the_matches_that_tie_with_it(db, sort):
    db.c.insert_many({"_id": n, "firm": 1, "memo": "repair", "count": n} for n in range(5))
    db.c.create_index([("memo", "text")])
    query = {"$text": {"$search": "repair"}, "$expr": {"$divide": [9, "$count"]}}
    assert [each["_id"] for each in db.c.find(query, sort=sort, limit=4)] == [1, 2, 3, 4]
    assert db.c.update_one(query, {"$set": {"seen": True}}).modified_count == 1
    for limit in (5, 0):
        with refused(naming="zero"):
            list(db.c.find(query, sort=sort, limit=limit))
