"""Answers and errors that depend on what they should not."""

import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs import known_bug, outcome
from pymongo.errors import BulkWriteError


@known_bug("KB1198", "a collated index changes which of equal strings is returned")
def test_an_index_changes_no_collated_answer(db):
    caseless = {"locale": "en", "strength": 2}
    db.c.insert_many({"_id": n, "a": "ann" if n < 500 else "ANN"} for n in range(1000))
    before = db.c.distinct("a", collation=caseless)
    db.c.create_index("a", collation=caseless)
    assert db.c.distinct("a", collation=caseless) == before


@known_bug("KB1289", "a join of a view changes its order in the middle of a query")
def test_a_join_of_a_view_gives_the_same_in_pages(db):
    db.invoices.insert_many({"_id": n, "firm": n % 50, "day": n} for n in range(1000))
    db.invoices.create_index([("firm", 1), ("day", -1)])
    db.command("create", "unpaid", viewOn="invoices", pipeline=[{"$match": {"paid": None}}])
    db.c.insert_many({"_id": n, "firm": n % 50} for n in range(200))
    join = {"from": "unpaid", "localField": "firm", "foreignField": "firm", "as": "open"}
    join |= {"let": {"n": "$_id"}, "pipeline": [{"$match": {"$expr": {"$gte": ["$day", "$$n"]}}}]}
    stages = [{"$sort": {"_id": 1}}, {"$lookup": join}, {"$project": {"open._id": 1}}]
    page = db.c.aggregate([*stages, {"$skip": 190}, {"$limit": 10}])
    assert list(page) == list(db.c.aggregate(stages))[190:]


@known_bug("KB1291", "a sorted search fails on a document past its limit")
def test_a_search_ignores_a_failure_past_its_limit(db):
    db.c.insert_many({"_id": n, "day": n, "memo": "repair", "count": 49 - n} for n in range(50))
    db.c.create_index([("memo", "text")])
    query = {"$text": {"$search": "repair"}, "$expr": {"$divide": [9, "$count"]}}
    assert outcome(lambda: db.c.find_one(query, sort=["day"])["_id"]) == 0


@known_bug("KB1288", "an open transaction fails a $merge")
def test_an_open_transaction_holds_up_no_merge(db):
    db.t.insert_one({"_id": 1})
    stages = [{"$documents": [{"_id": 1, "n": 1}]}, {"$merge": "t"}]
    with db.client.start_session() as session, ThreadPoolExecutor() as pool:
        session.start_transaction()
        db.t.update_one({}, {"$set": {"seen": True}}, session=session)
        merge = pool.submit(outcome, lambda: list(db.aggregate(stages)))
        while not merge.done():
            db.t.find_one(session=session)
            time.sleep(0.1)
    assert merge.result() == []


@known_bug("KB1296", "the later errors of a batch lose their details")
def test_every_error_of_a_batch_names_its_key(db):
    db.c.create_index("email", unique=True)
    errors = []
    for _ in range(2):
        try:
            db.c.insert_many(({"email": f"{n}@example.org"} for n in range(9000)), ordered=False)
        except BulkWriteError as error:
            errors = error.details["writeErrors"]
    assert all("keyValue" in each for each in errors)


@known_bug("KB1297", "a percentile is off by more than the stated 0.1%")
def test_a_percentile_keeps_to_its_stated_error(db):
    chance = random.Random(1)
    amounts = sorted(round(10 ** chance.uniform(0, 6), 2) for _ in range(200_000))
    db.c.insert_many({"n": amounts[n : n + 1000]} for n in range(0, len(amounts), 1000))
    fractions = [n / 100 for n in range(1, 100)]
    at = {"$percentile": {"input": "$n", "p": fractions, "method": "approximate"}}
    [group] = db.c.aggregate([{"$unwind": "$n"}, {"$group": {"_id": None, "at": at}}])
    exact = [amounts[math.ceil(p * len(amounts)) - 1] for p in fractions]
    assert max(abs(got / want - 1) for got, want in zip(group["at"], exact, strict=True)) < 0.001


@known_bug("KB1298", "requests that MongoDB runs are refused")
def test_a_sample_may_be_empty(db):
    db.c.insert_one({})
    assert outcome(lambda: list(db.c.aggregate([{"$sample": {"size": 0}}]))) == []
