"""A $lookup gives the same whether it plans each input or hashes what it joins."""

from pathlib import Path

import pytest

UNPAID = {"$match": {"paid": None}}
VIEWS = {
    "plain": [UNPAID],
    "renamed": [{"$project": {"client": "$firm", "day": 1}}, {"$set": {"firm": "$client"}}],
    "computed": [{"$match": {"firm": {"$gte": 0}}}, {"$set": {"firm": {"$mod": ["$firm", 25]}}}],
    "union": [
        {"$match": {"other": 1}},
        {"$set": {"firm": {"$abs": "$firm"}}},
        {"$unionWith": "invoices"},
    ],
}


def assert_same_in_pages(db, source):
    join = {"from": source, "localField": "firm", "foreignField": "firm", "as": "open"}
    join |= {"let": {"n": "$_id"}, "pipeline": [{"$match": {"$expr": {"$gte": ["$day", "$$n"]}}}]}
    stages = [{"$sort": {"_id": 1}}, {"$lookup": join}, {"$project": {"open._id": 1}}]
    whole = list(db.c.aggregate(stages))
    for skip in (1, 60, 160):
        assert list(db.c.aggregate([*stages, {"$skip": skip}, {"$limit": 5}])) == whole[skip:][:5]


@pytest.mark.parametrize("view", VIEWS)
def test_a_join_with_a_view_gives_the_same_in_pages(db, view):
    db.invoices.insert_many({"_id": n, "firm": n % 50, "day": n} for n in range(1000))
    db.invoices.create_index([("firm", 1), ("day", -1)])
    db.command("create", "view", viewOn="invoices", pipeline=VIEWS[view])
    db.c.insert_many({"_id": n, "firm": n % 50} for n in range(200))
    assert_same_in_pages(db, "view")


def test_an_input_that_no_index_serves_changes_no_later_join(db):
    db.invoices.insert_many({"_id": n, "firm": n % 50, "day": n} for n in range(1000))
    db.invoices.create_index(
        [("firm", 1), ("day", -1)], partialFilterExpression={"firm": {"$gt": 0}}
    )
    db.c.insert_many({"_id": n, "firm": n % 50} for n in range(200))
    assert_same_in_pages(db, "invoices")


@pytest.mark.parametrize("indexed", [False, True])
def test_a_join_with_a_small_view_writes_little(make_set, indexed):
    members = make_set(1)
    db = members.client.shop
    db.payouts.insert_many({"invoices": list(range(n, 20_000, 20))} for n in range(20))  # 180 KB.
    if indexed:
        db.payouts.create_index("invoices")
    db.command("create", "unsent", viewOn="payouts", pipeline=[{"$match": {"sent": None}}])
    db.invoices.insert_many({"_id": n} for n in range(1000))

    def written_mib():
        return int(Path(f"/proc/{members.members[0].process.pid}/io").read_text().split()[3]) >> 20

    before = written_mib()
    join = {"from": "unsent", "localField": "_id", "foreignField": "invoices", "as": "in"}
    first = {"$first": {"$first": "$in.invoices"}}
    found = db.invoices.aggregate([{"$lookup": join}, {"$project": {"first": first}}])
    assert list(found) == [{"_id": n, "first": n % 20} for n in range(1000)]
    assert written_mib() - before < 100
