"""Invoicing with PyMongo, across the loss of the primary."""

import os
from collections import Counter
from decimal import Decimal

import pytest
from bson import Decimal128
from pymongo import MongoClient, ReadPreference
from pymongo.errors import DuplicateKeyError

BEFORE_AND_AFTER = 30

with MongoClient(os.environ["URI"]) as client, client.start_session() as session:
    invoices = client.shop.invoices
    on_follower = invoices.with_options(read_preference=ReadPreference.SECONDARY)
    invoices.create_index("number", unique=True)
    first_primary = client.primary
    expected = Counter()
    number, left = 0, BEFORE_AND_AFTER
    while left:
        if number == BEFORE_AND_AFTER:
            print("under way", flush=True)
        firm, price = number % 3, Decimal(1999 + 7 * number).scaleb(-2)
        invoice = {"number": number, "firm": firm, "due": Decimal128(price)}
        invoices.insert_one(invoice, session=session)
        payment = [{"$set": {"paid": {"$add": [{"$ifNull": ["$paid", 0]}, "$due"]}}}]
        invoices.update_one({"number": number}, payment, session=session)
        assert on_follower.find_one({"number": number}, session=session)["paid"] == invoice["due"]
        expected[firm] += price
        number += 1
        left -= number > BEFORE_AND_AFTER and client.primary not in (None, first_primary)

    with pytest.raises(DuplicateKeyError):
        invoices.insert_one({"number": 0})
    totals = on_follower.aggregate([{"$group": {"_id": "$firm", "total": {"$sum": "$paid"}}}])
    assert {row["_id"]: row["total"].to_decimal() for row in totals} == expected
