"""Index options, keys and messages, as MongoDB 8.3 takes and shows them."""

import re
import uuid
from datetime import UTC, datetime, timedelta

import pytest
from bson import Binary, Decimal128, MinKey, ObjectId, Timestamp
from pymongo.errors import DuplicateKeyError


def create(db, *indexes, **options):
    """The error's code, if there is one."""
    return db.command("createIndexes", "c", indexes=indexes, check=False, **options).get("code")


@pytest.mark.parametrize(
    ("given", "listed"),
    [
        ({"unique": 1, "sparse": 0}, {"unique": True, "sparse": False}),
        ({"background": 1}, {"background": True}),
        ({"background": False, "unique": False, "hidden": False}, {"background": False}),
        ({"default_language": "english"}, {"default_language": "english"}),
        ({"storageEngine": {"wiredTiger": {}}}, {"storageEngine": {"wiredTiger": {}}}),
        ({"ns": "a.b", "dropDups": True, "2dsphereIndexVersion": 3, "prepareUnique": False}, {}),
    ],
)
def test_every_member_lists_the_options_that_clients_compare(shared_set, db, given, listed):
    assert create(db, {"key": {"a": 1}, **given}, writeConcern={"w": 3}) is None
    for member in shared_set.members:
        index = list(member.client[db.name].c.list_indexes())[1]
        assert dict(index) == {"v": 2, "key": {"a": 1}, "name": "a_1", **listed}


def test_an_old_dump_restores_with_its_unique_index(db):
    db.command("create", "c", flags=1, validationLevel="strict", validationAction="error")
    index = {"key": {"a": 1}, "unique": True, "safe": None, "w": 1}
    assert create(db, index) == 197
    assert create(db, index, ignoreUnknownIndexOptions=True) is None
    assert db.c.index_information()["a_1"] == {"v": 2, "key": [("a", 1)], "unique": True}
    clustered = {"key": {"b": 1}, "clustered": True}
    assert create(db, clustered, ignoreUnknownIndexOptions=True) == 67


def test_a_partial_filter_is_the_same_in_any_order_and_spelling(db):
    def index(conditions, name="a"):
        return {"key": {"a": 1}, "name": name, "partialFilterExpression": conditions}

    assert create(db, index({"live": True, "kind": {"$in": [1, 2]}})) is None
    same = {"$and": [{"kind": {"$in": [2.0, 1]}}, {"live": {"$eq": True}}]}
    assert create(db, index(same)) is None
    assert create(db, index(same, "b")) == 85
    assert create(db, index({"live": True, "kind": {"$in": [1, 3]}})) == 86
    assert create(db, index({"x": 1, "y": 1}, "c"), index({"y": 1, "x": 1}, "d")) == 85
    assert sorted(db.c.index_information()) == ["_id_", "a"]


@pytest.mark.parametrize("key", [{"a": 0}, {"a": 2}, {"a": -1}, {"a": True}, {"_id": 2}])
def test_a_key_names_only_the_index_that_has_it(db, key):
    db.c.create_index("a")
    assert db.command("dropIndexes", "c", index=key, check=False)["code"] == 27
    change = {"keyPattern": key, "hidden": True}
    assert db.command("collMod", "c", index=change, check=False)["code"] == 27
    assert db.command("find", "c", hint=key, check=False)["code"] == 2
    db.command("dropIndexes", "c", index={"a": 1.0})


def test_uses_count_from_creation_and_from_hiding(db):
    def accesses():
        return {s["name"]: s["accesses"] for s in db.c.aggregate([{"$indexStats": {}}])}

    before = datetime.now(UTC).replace(tzinfo=None) - timedelta(milliseconds=1)
    db.c.create_index("a")
    assert all(index["since"] >= before for index in accesses().values())
    for hidden in (False, True, False):
        db.command("collMod", "c", index={"name": "a_1", "hidden": hidden})
        assert accesses()["a_1"]["ops"] == 0
        db.c.find_one({"a": 1})
        assert accesses()["a_1"]["ops"] == (not hidden)


@pytest.mark.parametrize(
    ("value", "text"),
    [
        ("A-17", '"A-17"'),
        (2**40, "1099511627776"),
        (1.0, "1.0"),
        (1e20, "1e+20"),
        (Decimal128("1.50"), "1.50"),
        (ObjectId("0" * 24), f"ObjectId('{'0' * 24}')"),
        (datetime(2020, 1, 1), "new Date(1577836800000)"),
        (b"ab\xff", "BinData(0, 6162FF)"),
        (Binary.from_uuid(uuid.UUID(int=255)), 'UUID("00000000-0000-0000-0000-0000000000ff")'),
        ({"x": [1, []], "y": {}}, "{ x: [ 1, [] ], y: {} }"),
        (Timestamp(1, 2), "Timestamp(1, 2)"),
        (MinKey(), "MinKey"),
    ],
)
def test_a_duplicate_key_is_quoted_as_applications_parse_it(db, value, text):
    quoted = re.escape(f"dup key: {{ a: {text}, b.c: null }}")
    db.c.create_index([("a", 1), ("b.c", 1)], unique=True)
    with pytest.raises(DuplicateKeyError) as refusal:
        db.c.insert_one({"a": value})
        db.c.insert_one({"a": value})
    assert re.search(quoted + "$", refusal.value.details["errmsg"])


def test_count_reads_a_negative_limit_as_its_size(db):
    db.c.insert_many([{} for _ in range(5)])
    assert [db.command("count", "c", limit=n)["n"] for n in (-3, -9, -(2**63))] == [3, 5, 5]
