"""What the recorded cases cannot show of reports: chance, exactness and large inputs."""

import math
import random
import statistics
from collections import Counter

import pytest
from refusals import refused


def test_a_sample_is_fair_and_has_no_repeats(db):
    db.c.insert_many({"_id": i} for i in range(10))
    rounds = {"$documents": [{}] * 2000}
    draw = {"$lookup": {"from": "c", "pipeline": [{"$sample": {"size": 3}}], "as": "drawn"}}
    draws = [{each["_id"] for each in row["drawn"]} for row in db.aggregate([rounds, draw])]
    assert {len(drawn) for drawn in draws} == {3}
    counts = Counter(key for drawn in draws for key in drawn)
    assert all(450 < counts[i] < 750 for i in range(10))  # Seven standard deviations.
    assert len(list(db.c.aggregate([{"$sample": {"size": 99}}]))) == 10


def test_a_sample_by_rank_is_fair_beside_gaps_and_documents_of_any_size(db):
    db.c.insert_many({"_id": i, "pad": "x" * (2000 if i < 100 else 0)} for i in range(600))
    db.c.delete_many({"_id": {"$gte": 200, "$lt": 400}})
    pipeline = [{"$sample": {"size": 40}}, {"$project": {"_id": 1}}]
    plan = db.command("explain", {"aggregate": "c", "pipeline": pipeline, "cursor": {}})
    assert plan["executionStats"]["totalDocsExamined"] == 40
    draw = {"$lookup": {"from": "c", "pipeline": pipeline, "as": "drawn"}}
    rows = db.aggregate([{"$documents": [{}] * 1500}, draw])
    draws = [{each["_id"] for each in row["drawn"]} for row in rows]
    assert {len(drawn) for drawn in draws} == {40}
    counts = Counter(key for drawn in draws for key in drawn)
    assert len(counts) == 400
    assert all(60 < count < 245 for count in counts.values())  # Eight standard deviations.


def test_literal_documents_take_the_place_of_a_collection(db):
    rows = [{"n": n} for n in range(5)]
    assert list(db.aggregate([{"$documents": "$$rows"}], let={"rows": rows}, batchSize=2)) == rows
    with refused(73, "$documents"):
        db.c.aggregate([{"$documents": rows}])


def test_a_value_that_has_left_a_window_leaves_no_trace(db):
    values = [1e300, 0.1, 0.2, math.inf, 0.3, 1e9 + 0.1, 1e9 + 0.2, 3, 4]
    db.c.insert_many({"_id": i, "v": value} for i, value in enumerate(values))
    pair = {"window": {"documents": [0, 1]}}
    output = {"sum": {"$sum": "$v"} | pair, "spread": {"$stdDevPop": "$v"} | pair}
    rows = list(db.c.aggregate([{"$setWindowFields": {"sortBy": {"_id": 1}, "output": output}}]))
    assert len(rows) == len(values)
    for i, row in enumerate(rows):
        window = values[i : i + 2]
        assert repr(row["sum"]) == repr(sum(window))
        spread = math.nan if math.inf in window else statistics.pstdev(window)
        assert repr(row["spread"]) == repr(spread)


def test_statistics_of_a_large_group_are_close_and_the_same_by_every_plan(db):
    draw = random.Random(1).lognormvariate
    values = [draw(5, 2) for _ in range(50_000)]
    db.c.insert_many({"v": value} for value in values)
    db.c.create_index([("v", -1)])
    fractions = [0, 0.01, 0.5, 0.999, 1]
    group = {
        "_id": None,
        "at": {"$percentile": {"input": "$v", "p": fractions, "method": "approximate"}},
        "spread": {"$stdDevSamp": "$v"},
        "top": {"$maxN": {"input": "$v", "n": 3}},
    }
    [found] = db.c.aggregate([{"$group": group}], hint={"$natural": 1})
    assert [found] == list(db.c.aggregate([{"$group": group}], hint="v_-1"))
    values.sort()
    exact = [values[max(math.ceil(p * len(values)), 1) - 1] for p in fractions]
    assert found["at"] == pytest.approx(exact, rel=0.001)
    assert (found["at"][0], found["at"][-1]) == (values[0], values[-1])
    assert found["spread"] == statistics.stdev(values)
    assert found["top"] == values[:-4:-1]


@pytest.mark.parametrize(
    ("steps", "naming"),
    [
        ({"step": 1, "bounds": [0, 10**15]}, "at most 500000"),
        ({"step": 1e-9, "bounds": [1e18, 2e18]}, "too small"),
        ({"step": 1, "bounds": [-math.inf, 0]}, "too small"),
    ],
)
def test_a_range_without_end_is_refused(db, steps, naming):
    with refused(naming=naming):
        db.c.aggregate([{"$densify": {"field": "n", "range": steps}}, {"$count": "n"}])
