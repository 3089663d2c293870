"""Index definitions cannot take every member's memory, or stop apply."""

import pytest
from pymongo.errors import OperationFailure, WriteError


def any_of(conditions):
    return {"$or": [{"a": {"$lt": -i}} for i in range(1, conditions + 1)]}


def test_a_collection_has_a_limit_on_the_conditions_of_its_partial_filters(db):
    db.c.create_index("k", partialFilterExpression=any_of(500))
    db.c.create_index("m", partialFilterExpression={"a": {"$in": list(range(3000))}})
    with pytest.raises(OperationFailure, match="512 conditions") as refusal:
        db.c.create_index("n", partialFilterExpression=any_of(12))
    assert refusal.value.code == 67 and len(db.c.index_information()) == 3


def test_a_document_that_would_take_long_to_match_is_refused(db):
    db.c.create_index("k", partialFilterExpression=any_of(500))
    db.c.insert_many([{"a": [1] * 1000}, {"b": [1] * 100_000}])
    with pytest.raises(WriteError, match="partial filter"):
        db.c.insert_one({"a": [1] * 100_000})
    assert db.c.count_documents({}) == 2


def test_a_set_has_a_limit_on_all_its_definitions(make_set):
    db = make_set(1).client.shop
    wanted = {"a": "x" * 60_000}
    indexes = [{"key": {f"k{i}": 1}, "partialFilterExpression": wanted} for i in range(63)]

    def create(name):
        return db.command("createIndexes", name, indexes=indexes, check=False)

    assert create("first")["ok"] and create("second")["ok"]
    assert create("third").get("code") == 67 and "third" not in db.list_collection_names()
    db.first.drop()
    assert create("third")["ok"]
