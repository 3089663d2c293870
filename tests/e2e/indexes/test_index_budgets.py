"""Index definitions cannot take every member's memory, or stop apply."""

import os
from pathlib import Path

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


def test_that_limit_allows_a_replacement_and_an_index_with_no_filter(db):
    db.c.insert_many({"k": i} for i in range(2000))
    db.c.create_index("k", partialFilterExpression=any_of(500))
    db.c.create_index("j", partialFilterExpression=any_of(10))
    index = {"name": "k_1", "key": {"k": 1}, "partialFilterExpression": any_of(400)}
    db.command("createIndexes", "c", indexes=[index], replace=True, docsPerSecond=1, wait=False)
    db.command("createIndexes", "c", indexes=[{"name": "m", "key": {"m": 1}}], wait=False)
    shorter = {"name": "j_1", "key": {"j": 1}, "partialFilterExpression": any_of(2)}
    db.command("createIndexes", "c", indexes=[shorter], replace=True, wait=False)
    with pytest.raises(OperationFailure, match="512 conditions"):
        db.c.create_index("n", partialFilterExpression=any_of(100))
    db.c.drop()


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


def cpu_seconds(member):
    fields = Path(f"/proc/{member.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_a_document_that_is_older_than_a_partial_index_is_matched_in_one_pass(make_set):
    member = make_set(1).leader()

    def cost_of_deleting(conditions):
        collection = member.client.shop[f"c{conditions}"]
        collection.insert_one({"_id": 1, "a": [{"b": 1}] * 200_000})
        wanted = [{f"a.b{i if i % 2 else ''}": {"$gt": i + 1}} for i in range(conditions)]
        collection.create_index("k", partialFilterExpression={"$or": wanted})
        before = cpu_seconds(member)
        assert collection.delete_one({"_id": 1}).deleted_count == 1
        return cpu_seconds(member) - before

    # Processor time, so a loaded machine changes little. Tried in turn they took 170 times as long.
    assert cost_of_deleting(500) < 1 + 10 * cost_of_deleting(3)


def test_the_partial_indexes_of_an_older_document_share_one_pass(make_set):
    member = make_set(1).leader()
    shop = member.client.shop

    def cost_of_deleting(count):
        name = f"c{count}"
        shop[name].insert_one({"_id": 1, "a": [{"b": 1}] * 100_000, "n": 2})
        wanted = [{"$or": [*({f"a.c{j}": i} for j in range(2)), {"n": i}]} for i in range(count)]
        indexes = [
            {"key": {f"k{i}": 1}, "partialFilterExpression": wanted[i]} for i in range(count)
        ]
        shop.command("createIndexes", name, indexes=indexes)
        before = cpu_seconds(member)
        assert shop[name].delete_one({"_id": 1}).deleted_count == 1
        cost = cpu_seconds(member) - before
        validation = shop.command("validate", name)
        assert validation["valid"] and not any(validation["keysPerIndex"].values())
        return cost

    costs = cost_of_deleting(63), cost_of_deleting(3)
    assert costs[0] < 0.3 + 5 * costs[1]
