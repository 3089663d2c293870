"""Reports whose totals must equal the arithmetic, also where MongoDB's do not."""

import calendar
import math
import random
from datetime import datetime, timedelta

import bson
import pytest
from bson import Regex
from bson.raw_bson import RawBSONDocument
from refusals import refused


def add_months(date, months):
    year, month = divmod(date.year * 12 + date.month - 1 + months, 12)
    return date.replace(year, month + 1, min(date.day, calendar.monthrange(year, month + 1)[1]))


@pytest.mark.parametrize("unit, months", [("month", 1), ("quarter", 3), ("year", 12)])
def test_a_window_of_months_is_right_at_the_ends_of_months(db, unit, months):
    dates = [datetime(2023, 1, 20) + timedelta(hours=11 * n) for n in range(1000)]
    dates += [datetime(2024, 2, 28, 23), datetime(2024, 2, 29, 0, 30), datetime(2025, 2, 28, 9)]
    dates.sort()
    db.c.insert_many({"firm": firm, "at": at} for firm in (1, 2) for at in dates)
    ranges = [(-1, 0), (0, 1), (-2, -1), (1, 1), ("unbounded", -1), (1, "unbounded")]
    output = {
        f"w{n}": {"$count": {}, "window": {"range": list(bounds), "unit": unit}}
        for n, bounds in enumerate(ranges)
    }

    def count(at, lower, upper):
        first = datetime.min if lower == "unbounded" else add_months(at, lower * months)
        last = datetime.max if upper == "unbounded" else add_months(at, upper * months)
        return sum(first <= each <= last for each in dates)

    expected = [[count(at, *bounds) for bounds in ranges] for at in dates]
    stage = {"partitionBy": "$firm", "sortBy": {"at": 1}, "output": output}
    rows = db.c.aggregate([{"$setWindowFields": stage}])
    assert [[row[name] for name in output] for row in rows] == expected * 2


@pytest.mark.parametrize("test", [{"$in": [Regex("^A")]}, {"$nin": [Regex("^a")]}])
def test_a_pattern_after_a_collated_group_leaves_its_total(db, test):
    db.c.insert_many([{"firm": "Acme", "n": 100}, {"firm": "acme", "n": 20}])
    stages = [{"$group": {"_id": "$firm", "n": {"$sum": "$n"}}}, {"$match": {"_id": test}}]
    groups = db.c.aggregate(stages, collation={"locale": "en", "strength": 2})
    assert list(groups) == [{"_id": "Acme", "n": 120}]


def test_a_graph_of_documents_without_ids_is_refused(db):
    db.firms.insert_many({"name": n, "parent": n // 2} for n in range(1, 9))
    db.command("create", "bare", viewOn="firms", pipeline=[{"$project": {"_id": 0}}])
    search = {"from": "bare", "startWith": 1, "connectFromField": "name"}
    with refused(40271):
        db.firms.aggregate([{"$graphLookup": search | {"connectToField": "parent", "as": "all"}}])


def test_a_union_keeps_the_scores_of_its_own_search(db):
    texts = {"a": "paper and many other words", "b": "paper clips", "c": "paper paper paper"}
    for name, text in texts.items():
        db[name].create_index([("t", "text")])
        db[name].insert_one({"_id": name, "t": text})
    search = {"$match": {"$text": {"$search": "paper"}}}
    score = {"$project": {"score": {"$meta": "textScore"}}}
    innermost = {"$unionWith": {"coll": "c", "pipeline": [search, {"$project": {"t": 1}}]}}
    union = [search, {"$unionWith": {"coll": "b", "pipeline": [search, innermost]}}]
    alone = [db[name].aggregate([search, score]).next() for name in texts]
    assert list(db.a.aggregate([*union, score])) == alone
    ranked = db.a.aggregate([*union, {"$sort": {"score": {"$meta": "textScore"}}}])
    assert list(ranked) == [{"_id": name, "t": texts[name]} for name in "cba"]


def test_a_percentile_keeps_to_its_stated_error(db):
    chance = random.Random(1)
    amounts = sorted(round(10 ** chance.uniform(0, 6), 2) for _ in range(200_000))
    db.c.insert_many({"n": amounts[n : n + 1000]} for n in range(0, len(amounts), 1000))
    fractions = [n / 100 for n in range(1, 100)]
    at = {"$percentile": {"input": "$n", "p": fractions, "method": "approximate"}}
    [group] = db.c.aggregate([{"$unwind": "$n"}, {"$group": {"_id": None, "at": at}}])
    exact = [amounts[math.ceil(p * len(amounts)) - 1] for p in fractions]
    assert max(abs(got / want - 1) for got, want in zip(group["at"], exact, strict=True)) < 0.001


def test_a_sample_may_be_empty(db):
    db.c.insert_one({})
    assert list(db.c.aggregate([{"$sample": {"size": 0}}])) == []


def test_a_slope_needs_numbers_only_at_the_ends_of_its_window(db):
    db.c.insert_many([{"x": 1, "y": 1}, {"x": 2, "y": None}, {"x": 3, "y": 5}])

    def slopes(documents):
        slope = {"$derivative": {"input": "$y"}, "window": {"documents": documents}}
        windows = {"sortBy": {"x": 1}, "output": {"slope": slope}}
        return [each["slope"] for each in db.c.aggregate([{"$setWindowFields": windows}])]

    assert slopes(["unbounded", "unbounded"]) == [2] * 3
    with refused(14):
        slopes([-1, 0])


def test_a_window_takes_its_count_from_a_variable_of_a_join(db):
    db.c.insert_many({"_id": n} for n in (1, 2))
    first = {"first": {"$firstN": {"input": "$_id", "n": "$$n"}}}
    stages = [{"$setWindowFields": {"sortBy": {"_id": 1}, "output": first}}]
    join = {"from": "c", "let": {"n": "$_id"}, "pipeline": stages, "as": "j"}
    assert [each["j"][0]["first"] for each in db.c.aggregate([{"$lookup": join}])] == [[1], [1, 2]]
    with refused(5787902):
        db.c.aggregate([{"$lookup": join | {"let": {"n": "$absent"}}}])


def test_windows_share_their_memory_if_they_may_not_use_the_disk(db):
    db.c.insert_many({"_id": n, "a": "x" * 100_000} for n in range(12))

    def count(whole_windows):
        output = {f"n{n}": {"$count": {}, "window": {"documents": [-1, 0]}} for n in range(50)}
        whole = {"$sum": "$a", "window": {"documents": [-20, 20]}}
        output |= {f"whole{n}": whole for n in range(whole_windows)}
        windows = {"sortBy": {"_id": 1}, "output": output}
        return len(list(db.c.aggregate([{"$setWindowFields": windows}], allowDiskUse=False)))

    assert count(1) == 12
    with refused(292):
        count(120)


@pytest.mark.parametrize("condition", [None, {"$in": [None, 1]}, {"$gte": None}])
def test_a_match_on_a_groups_key_keeps_its_undefined_members(db, condition):
    """KB1664"""
    null = bson.encode({"_id": 3, "a": None, "n": 100})
    undefined = RawBSONDocument(null.replace(b"\x0aa\0", b"\x06a\0"))
    db.c.insert_many([{"a": None, "n": 1}, {"n": 10}, undefined])
    group = {"$group": {"_id": {"x": "$a"}, "total": {"$sum": "$n"}}}
    [found] = db.c.aggregate([group, {"$match": {"_id.x": condition}}])
    assert found["total"] == 111
