"""Writes by a key other than _id share log entries, and still run as if alone."""

import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from driver_tools import ready_indexes
from harness import BINARY, wait_until
from metered import Metered
from pymongo import DeleteMany, DeleteOne, UpdateMany, UpdateOne
from pymongo.errors import BulkWriteError

KEY = [("firm", 1), ("number", -1)]
INDEXES = {
    "unique": {"unique": True},
    "plain": {},
    "partial": {"unique": True, "partialFilterExpression": {"firm": {"$gte": 0}}},
}


@pytest.fixture(params=INDEXES)
def invoices(db, request):
    db.invoices.create_index(KEY, **INDEXES[request.param])
    return db.invoices


def key(number):
    return {"firm": number % 7, "number": number}


def test_a_batch_takes_few_entries(make_set):
    db = make_set(1).client.shop

    def applied():
        return db.client.admin.command("replSetGetStatus")["applied"]

    change = {"$inc": {"n": 1}}
    batches = [
        [UpdateOne(key(n), change, upsert=True) for n in range(2000)],
        [UpdateOne(key(n), change) for n in range(2000)],
        [UpdateMany(key(n), change) for n in range(2000)],
        [DeleteOne(key(n)) for n in range(2000)],
    ]
    for name, options in INDEXES.items():
        db[name].create_index(KEY, **options)
        for batch in batches:
            before = applied()
            result = db[name].bulk_write(batch).bulk_api_result
            assert applied() - before < 200, name
            assert result["nUpserted"] + result["nModified"] + result["nRemoved"] == 2000


def test_rivals_never_upsert_one_key_twice_or_lose_a_change(invoices):
    def send(seed):
        pick = random.Random(seed)
        for first in range(0, 600, 60):
            numbers = pick.sample(range(first, first + 60), 60)
            kind = pick.choice([UpdateOne, UpdateMany])
            batch = [kind(key(n), {"$inc": {"n": 1}}, upsert=True) for n in numbers]
            invoices.bulk_write(batch[:55], ordered=False)
            for statement in batch[55:]:
                invoices.bulk_write([statement])

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(send, range(6)))
    found = sorted((each["number"], each["n"]) for each in invoices.find())
    assert found == [(number, 6) for number in range(600)]


@pytest.mark.parametrize("unique", [False, True])
def test_a_batch_does_what_its_statements_do_through_the_planner(db, unique):
    """A hint takes a statement through the planner. `_id` and `n` make each choice alike."""
    pick = random.Random(1)

    def statement(number):
        where = {"k": pick.choice([pick.randrange(12), float(pick.randrange(12))])}
        if pick.random() < 0.2:
            where["n"] = {"$gt": 1}
        value = pick.choice(
            [pick.randrange(12), pick.randrange(12), [pick.randrange(12), 99 + number]]
        )
        change = pick.choice([{"$inc": {"n": 1}}, {"$set": {"k": value}}])
        change["$setOnInsert"] = {"_id": number}
        upsert = pick.random() < 0.7
        if pick.random() < 0.15:
            return lambda hint: (DeleteOne if unique else DeleteMany)(where, hint=hint)
        if unique:
            return lambda hint: UpdateOne(where, change, upsert=upsert, hint=hint)
        return lambda hint: UpdateMany(where, change, upsert=upsert, hint=hint)

    def outcome(collection, batch):
        try:
            result = collection.bulk_write(batch, ordered=False).bulk_api_result
        except BulkWriteError as error:
            result = error.details
        result["writeErrors"] = [(each["index"], each["code"]) for each in result["writeErrors"]]
        return result, list(collection.find().sort("_id"))

    for collection in db.keyed, db.planned:
        collection.create_index("k", unique=unique)
    for first in range(0, 1500, 50):
        # One kind of statement in a row makes one command.
        made = sorted(
            map(statement, range(first, first + 50)), key=lambda make: str(type(make(None)))
        )
        keyed = outcome(db.keyed, [make(None) for make in made])
        assert keyed == outcome(db.planned, [make("k_1") for make in made])
    assert db.command("validate", "keyed")["valid"]


def test_a_unique_key_is_compared_as_the_statement_collates(db):
    caseless = {"locale": "en", "strength": 2}
    db.people.create_index("name", unique=True, collation=caseless)
    db.people.insert_one({"name": "Ann"})
    change = {"$inc": {"n": 1}}
    assert db.people.update_one({"name": "ann"}, change).matched_count == 0
    assert db.people.update_one({"name": "ann"}, change, collation=caseless).matched_count == 1
    db.codes.create_index("code", unique=True)
    db.codes.insert_one({"code": "A"})
    assert db.codes.update_one({"code": "a"}, change, collation=caseless).matched_count == 1


def test_a_unique_index_that_may_lack_a_match_does_not_hide_it(db):
    db.partial.create_index("k", unique=True, partialFilterExpression={"open": True})
    db.partial.insert_many([{"k": 1}, {"k": 1}, {"k": 1, "open": True}])
    assert db.partial.delete_many({"k": 1}).deleted_count == 3
    db.lines.create_index(["line.a", "line.b"], unique=True)
    db.lines.insert_one({"line": [{"a": 1, "b": 2}, {"a": 3, "b": 4}]})
    assert db.lines.delete_one({"line.a": 1, "line.b": 4}).deleted_count == 1


def test_a_backlog_expires_in_few_round_trips(make_set):
    member = Metered(make_set)
    sessions = member.client.shop.sessions
    sessions.insert_many({"seen": datetime(2020, 1, 1, tzinfo=UTC)} for _ in range(60_000))
    before = member["clock_rounds_total"]
    sessions.create_index("seen", expireAfterSeconds=60)
    wait_until(lambda: member["expired_documents_total"] == 60_000)
    assert member["clock_rounds_total"] - before < 100
    assert sessions.count_documents({}) == 0


def test_duplicates_that_an_earlier_release_let_in_are_all_found(make_set, release_0_6_0):
    members = make_set(1, start=False)
    (member,) = members.members
    member.binary = release_0_6_0
    notes = members.start().client.shop.notes
    arabic = str.maketrans("0123456789", "".join(chr(0x660 + digit) for digit in range(10)))
    numeric = {"locale": "ar", "numericOrdering": True}
    large = {"s": {"$gt": "15".translate(arabic)}}
    notes.create_index("u", unique=True, partialFilterExpression=large, collation=numeric)
    notes.insert_many({"s": number.translate(arabic), "u": 1} for number in ("99", "105"))
    member.stop()
    member.binary = BINARY
    notes = members.start().new_client().shop.notes
    wait_until(lambda: ready_indexes(notes), "the rebuild")
    where = {"u": 1} | large
    assert len(list(notes.find(where, collation=numeric))) == 2
    assert notes.update_many(where, {"$set": {"x": 1}}, collation=numeric).matched_count == 2
