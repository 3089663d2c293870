"""Statistics by shape of query, the log of slow ones, and `index advise`."""

import json

import pytest
from harness import underway
from pymongo import IndexModel

SECRET = "a-customer's-name"


def shapes(db):
    listed = db.client.admin.command("listQueryShapes", ns=db.name)["shapes"]
    return {shape["shape"]: shape for shape in listed}


def test_every_use_of_a_shape_counts_once_and_shows_no_value(db):
    db.c.insert_many({"firm": i % 10, "name": SECRET, "n": i} for i in range(1000))
    assert len(list(db.c.find({"firm": 1, "name": SECRET}, batch_size=30))) == 100
    assert db.c.count_documents({"name": SECRET, "firm": 2}) == 100
    db.c.update_many({"$and": [{"firm": {"$eq": 3}}, {"name": SECRET}]}, {"$set": {"x": 1}})
    db.c.find({"firm": 4, "name": SECRET}).explain()
    db.c.find_one({"$expr": {"$eq": ["$name", SECRET]}})

    listed = shapes(db)
    shape = listed["{firm: ?, name: ?}"]
    assert (shape["count"], shape["docsReturned"], shape["plan"]) == (3, 300, "COLLSCAN")
    assert shape["docsExamined"] == 3000 and shape["totalMicros"] >= shape["maxMicros"] > 0
    assert listed["{$expr: {name: ?}}"]["count"] == 1
    assert SECRET not in str(listed)


@pytest.mark.parametrize(
    ("query", "sort", "keys"),
    [
        ({"n": {"$gt": 5}, "firm": 1}, [("due", -1)], [[("firm", 1), ("due", -1), ("n", 1)]]),
        (
            {"$expr": {"$and": [{"$gt": [90, "$n"]}, {"$eq": ["$firm", 1]}]}},
            None,
            [[("firm", 1), ("n", 1)]],
        ),
        ({"n": {"$not": {"$gt": 5}}}, None, [[("n", 1)]]),
        ({"paid": {"$ne": None}}, None, [[("paid", 1)]]),
        ({"tags": 7, "lines.sku": 7}, None, [[("lines.sku", 1)]]),
        ({"lines": {"$elemMatch": {"sku": 7}}}, None, [[("lines.sku", 1)]]),
        ({"$or": [{"firm": 1}, {"n": {"$lt": 3}}, {"firm": 2}]}, None, [[("firm", 1)], [("n", 1)]]),
    ],
)
def test_the_advised_index_is_then_used(db, query, sort, keys):
    rows = ({"firm": i % 50, "n": i, "due": -i, "lines": [{"sku": i}]} for i in range(1000))
    db.c.insert_many(row | {"tags": [row["n"]]} for row in rows)
    found = len(list(db.c.find(query, sort=sort)))
    (shape,) = shapes(db).values()
    assert [list(index["key"].items()) for index in shape["indexes"]] == keys
    for key in keys:
        db.c.create_index(key)
    list(db.c.find(query, sort=sort))
    (after,) = shapes(db).values()
    assert all("existing" in index for index in after["indexes"]) and after["plan"] != "COLLSCAN"
    assert after["docsExamined"] - shape["docsExamined"] <= 2 * found


def test_distinct_leaves_its_own_index_for_one_that_serves_the_filter(db):
    db.c.insert_many({"state": i % 3, "firm": i // 2} for i in range(2000))
    db.c.create_index("state")
    db.c.create_index("firm")
    assert db.c.distinct("state", {"firm": 900}) == [0, 1]
    assert db.c.distinct("state", {"firm": {"$gte": 0}}) == [0, 1, 2]
    plans = {text: shape["plan"] for text, shape in shapes(db).items()}
    assert plans == {"{firm: ?}": "IXSCAN firm_1", "{firm: {$gte: ?}}": "DISTINCT_SCAN state_1"}


def test_advise_sums_the_members_and_finds_unused_indexes(shared_set, db):
    db.c.insert_many({"a": i, "b": i, "c": i, "d": i} for i in range(2000))
    indexes = [IndexModel(field, unique=field == "c") for field in "abc"]
    db.c.create_indexes(indexes, commitQuorum="votingMembers")
    shared_set.followers()[0].client[db.name].c.find_one({"a": 1})
    for member in shared_set.members:
        member.client[db.name].c.find_one({"d": 1999})

    command = ["index", "advise", db.name, "--uri", shared_set.uri]
    advice = json.loads(underway(*command, "--json").stdout)
    by_shape = {s["shape"]: (s["count"], s["suggestedIndexes"]) for s in advice["shapes"]}
    assert by_shape == {"{d: ?}": (3, [{"d": 1}]), "{a: ?}": (1, [])}
    assert [index["name"] for index in advice["unusedIndexes"]] == ["b_1"]
    text = underway(*command).stdout
    assert "create d" in text and "has a_1" in text and "b_1" in text


def test_slow_queries_are_logged_and_a_costly_shape_outlasts_many_cheap_ones(make_set):
    members = make_set(1, flags=["--slow-ms", "0", "--threads", "1"])
    db = members.client.shop
    db.c.insert_many({"name": SECRET} for _ in range(50_000))
    db.small.insert_one({})
    for _ in range(5):
        db.c.find_one({"name": {"$gt": SECRET}})
    log = members.members[0].log()
    assert "slow query: {name: {$gt: ?}} on shop.c by COLLSCAN" in log and SECRET not in log

    assert db.command("profile", 0, slowms=60_000)["slowms"] == 0
    log = members.members[0].log()
    db.command("delete", "small", deletes=[{"q": {f"f{i}": 1}, "limit": 0} for i in range(20_000)])
    listed = members.client.admin.command("listQueryShapes", limit=20_000)["shapes"]
    assert len(listed) <= 8192 and "{name: {$gt: ?}}" in [shape["shape"] for shape in listed]
    assert "slow query" not in members.members[0].log()[len(log) :]


@pytest.mark.parametrize(("rest", "skips"), [({"a": []}, True), ({}, False)])
def test_distinct_scans_only_when_its_index_cannot_skip_most_documents(db, rest, skips):
    """A missing field shares its key with the null. An empty array shares its key with no value."""
    db.c.insert_many({"_id": i} | rest for i in range(30_000))
    db.c.insert_many([{"a": [1, 2]}, {"a": None}])
    db.c.create_index("a")
    assert db.c.distinct("a") == [None, 1, 2]
    shape = shapes(db)["{}"]
    assert shape["plan"] == ("DISTINCT_SCAN a_1" if skips else "COLLSCAN")
    assert (shape["docsExamined"] < 10) == skips
