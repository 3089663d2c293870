"""Where the sort leaves the order open, a query has one order, whatever its skip and limit."""

import random

import pytest
from harness import wait_until
from pymongo import IndexModel
from refusals import refused

COUNT = 60_000  # Enough for a scan of the collection to compete with an index.
FEW = {"_id": 1}
QUERIES = [
    *(({"firm": 3, "day": {"$lt": days}}, None) for days in (60, 90, 120)),
    ({"day": {"$lt": 100}, "total": {"$lt": 110}}, None),
    ({"day": {"$lt": 500}, "rare": 0}, None),
    ({"tags": {"$gt": 500}, "rare": 0}, None),
    ({"$or": [{"day": {"$lt": 300}}, {"firm": 3, "total": {"$gt": 990}}], "rare": 0}, None),
    ({"day": {"$lt": 20}}, {"firm": -1}),
    ({"rare": 0}, {"firm": -1}),
    ({"day": {"$lt": 100}, "total": {"$lt": 110}}, {"open": 1}),
]


def load(collection):
    pick = random.Random(2).randrange
    collection.insert_many(
        {
            "_id": i,
            "firm": pick(10),
            "day": pick(1000),
            "total": pick(1000),
            "rare": pick(200),
            "open": pick(2),
            "tags": [pick(1000), pick(1000)],
        }
        for i in range(COUNT)
    )
    collection.create_indexes([IndexModel(key) for key in ("firm", "day", "total", "tags")])


def assert_pages_fit(whole, page_at, why):
    assert len(whole) > 50
    for skip in (0, 5, 10, 40, len(whole) // 2, len(whole) - 3):
        assert page_at(skip, 5) == whole[skip : skip + 5], (why, skip)
    assert page_at(0, 1) == whole[:1], why


@pytest.mark.parametrize("options", [{}, {"storageFormat": 2, "clusterBy": "open"}])
def test_each_page_is_a_slice_of_the_whole_answer(db, options):
    db.command("create", "c", **options)
    load(db.c)
    for query, sort in QUERIES:
        for fields in (None, FEW):

            def find(skip, limit, query=query, sort=sort, fields=fields):
                return list(db.c.find(query, fields, sort=sort, skip=skip, limit=limit))

            assert_pages_fit(find(0, 0), find, (query, sort, fields))

    match = {"$match": {"day": {"$lt": 200}, "total": {"$lt": 210}}}
    for stages in (
        [match, {"$project": {"day": 1}}],
        [match, {"$set": {"k": "$firm"}}, {"$sort": {"k": 1}}],
        [match, {"$sortByCount": "$rare"}],
    ):

        def aggregate(skip, limit, stages=stages):
            return list(db.c.aggregate([*stages, {"$skip": skip}, {"$limit": limit}]))

        assert_pages_fit(list(db.c.aggregate(stages)), aggregate, stages)


def test_a_scan_that_stands_in_for_an_index_gives_the_order_of_that_index(db):
    load(db.c)
    query = {"day": {"$lt": 500}, "rare": 0}
    plan = db.c.find(query, FEW).explain()["queryPlanner"]["winningPlan"]
    assert (plan["stage"], plan["inputStage"]["stage"]) == ("REORDER", "COLLSCAN")
    assert list(db.c.find(query, FEW)) == list(db.c.find(query, FEW, hint="day_1"))

    # An answer that is too large to reorder needs no disk.
    db.c.update_many({}, {"$set": {"pad": "x" * 1000}})
    query, fields = {"day": {"$lt": 900}, "rare": {"$gt": 0}}, {"pad": 1}
    found = db.c.find(query, fields, allow_disk_use=False, batch_size=COUNT)
    assert list(found) == list(db.c.find(query, fields, hint="day_1"))


def test_groups_come_in_one_order_by_every_plan(db):
    db.c.insert_many({"_id": i, "a": -i, "k": i * 7 % 100} for i in range(1000))
    db.c.create_index("a")
    for hint in ("a_1", "_id_"):
        groups = db.c.aggregate([{"$group": {"_id": "$k"}}], hint=hint)
        assert [group["_id"] for group in groups] == list(range(100))


def test_the_reverse_of_the_natural_order_is_refused(db):
    db.c.insert_many({"_id": key} for key in "bca")
    for option in ({"sort": [("$natural", -1)]}, {"hint": [("$natural", -1)]}):
        with refused(2, "order of insertion"):
            db.c.find_one(**option)
        with refused(2, "order of insertion"):
            db.c.find_one_and_delete({}, **option)
    assert db.c.count_documents({}) == 3


def test_a_member_that_applies_an_insert_and_its_delete_at_once_has_the_same_order(make_set):
    members = make_set(3)
    # Several, since a step of apply may end between any two writes.
    collections = [members.client.shop[f"c{n}"] for n in range(8)]
    for c in collections:
        c.create_index("lines.amount")
        c.insert_many({"_id": n, "lines": [{"amount": n}, {"amount": 20 - n}]} for n in range(6))
    members.wait_until_caught_up()
    steady, restarted = members.followers()
    restarted.stop()
    for c in collections:
        c.insert_one({"_id": "draft", "lines": [{"amount": [1, 2]}]})
        members.wait_until_caught_up()
        c.delete_one({"_id": "draft"})
    members.start().wait_until_caught_up()

    query = {"lines": {"$elemMatch": {"amount": {"$lte": 20, "$gte": 10}}}}

    def page(member, name, skip):
        c = member.client.shop[name]
        return wait_until(lambda: [row["_id"] for row in c.find(query, skip=skip, limit=3)])

    rows = [sorted(page(steady, c.name, 0) + page(restarted, c.name, 3)) for c in collections]
    assert rows == [list(range(6))] * len(collections), rows
