"""Ordinary shapes of query that must read about as much as they return."""

import pytest
from pymongo import IndexModel

COUNT = 6000
JOIN = {"$lookup": {"from": "payments", "localField": "_id", "foreignField": "_id", "as": "paid"}}
LONG_OR = {"$or": [{"$eq": [("$_id", "$issued")[n % 2], n]} for n in range(34)]}
UNWIND = {"$unwind": "$paid"}
FIFTH = {"$eq": ["$customer", 5]}
BY_ID = {"$sort": {"_id": 1, "number": 1}}
PAGE = [{"$sort": {"issued": -1}}, {"$skip": 5}, {"$limit": 10}]


def match(**conditions):
    return {"$match": conditions}


def either(*clauses):
    return {"$match": {"$or": list(clauses)}}


def keyset(sign, beyond):
    after = either({"status": {beyond: 1}}, {"status": 1, "issued": {beyond: COUNT // 2}})
    return [after, {"$sort": {"status": sign, "issued": sign}}, {"$limit": 20}]


SHAPES = {
    "keyset": keyset(1, "$gt"),
    "keyset backward": keyset(-1, "$lt"),
    "page after a join": [JOIN, *PAGE],
    "page after a join and more": [JOIN, {"$set": {"paid": {"$first": "$paid"}}}, *PAGE],
    "expr after a join": [JOIN, UNWIND, {"$match": {"$expr": FIFTH}}, BY_ID],
    "part of an expr": [JOIN, UNWIND, {"$match": {"$expr": {"$and": [FIFTH, "$paid"]}}}, BY_ID],
    "field of a variable": [{"$match": {"$expr": {"$eq": ["$customer", "$$v.n"]}}}, BY_ID],
    "renamed field": [{"$project": {"who": "$customer"}}, match(who=5), BY_ID],
    "renamed nested field": [{"$set": {"zip": "$to.zip"}}, match(zip=5), BY_ID],
    "new root": [{"$replaceWith": "$to"}, match(zip=5)],
    "union": [{"$unionWith": "payments"}, match(customer=5), BY_ID],
    "part of a group's key": [
        {"$group": {"_id": {"who": "$customer", "status": "$status"}, "n": {"$sum": 1}}},
        {"$match": {"_id.who": 5}},
    ],
    "quoted prefix": [match(number={"$regex": r"\A\QR-0123\E", "$options": "m"}), BY_ID],
    "or in an expr": [{"$match": {"$expr": {"$or": [FIFTH, {"$eq": ["$issued", 7]}]}}}, BY_ID],
    "long or in an expr": [match(**{"$expr": LONG_OR}), BY_ID],
    "long or in part of an expr": [match(**{"$expr": {"$and": ["$status", LONG_OR]}}), BY_ID],
    "or in an or": [
        either({"issued": 7}, {"note": None, "$or": [{"customer": 5}, {"to.zip": 5}]}),
        BY_ID,
    ],
}


@pytest.fixture(scope="module")
def shop(shared_set):
    shop = shared_set.client.shop
    shop.invoices.insert_many(
        {
            "_id": i,
            "customer": i % 300,
            "status": i % 7 % 3,
            "issued": i * 7919 % COUNT,
            "number": f"R-{i:05}",
            "to": {"zip": i % 500},
        }
        for i in range(COUNT)
    )
    shop.payments.insert_many({"_id": i, "customer": i % 300} for i in range(COUNT))
    keys = ["customer", "issued", "number", "to.zip", [("status", 1), ("issued", 1)]]
    shop.invoices.create_indexes([IndexModel(key) for key in keys])
    return shop


@pytest.mark.parametrize("shape", SHAPES)
def test_it_reads_little_and_answers_as_its_stages_do_in_turn(shop, shape):
    let = {"v": {"n": 5}}
    # A facet's stages have no plan, and nothing moves past a $skip that a $unwind holds in place.
    wall = [{"$unwind": {"path": "$none", "preserveNullAndEmptyArrays": True}}, {"$skip": 0}]
    in_turn = [step for stage in SHAPES[shape] for step in (*wall, stage)]
    [expected] = shop.invoices.aggregate([{"$facet": {"all": in_turn}}], let=let)
    assert list(shop.invoices.aggregate(SHAPES[shape], let=let)) == expected["all"] != []

    command = {"aggregate": "invoices", "pipeline": SHAPES[shape], "cursor": {}, "let": let}
    stats = shop.command("explain", command, verbosity="executionStats")["executionStats"]
    assert stats["totalKeysExamined"] + stats["totalDocsExamined"] < 100
