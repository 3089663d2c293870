"""Small collections get their indexes and formats in one step, with the results of a job."""

import pytest
from harness import underway
from pymongo import IndexModel
from pymongo.errors import DuplicateKeyError, OperationFailure

ROWS = [
    {"_id": i, "firm": [1, 2] if i == 0 else i % 3, "tags": [i, i + 1], "n": i} for i in range(50)
]


def test_many_are_indexed_and_migrated_and_stay_so_after_a_crash(make_set):
    members = make_set(3)
    db = members.client.shop
    firms = [db[f"firm{i}"] for i in range(40)]
    for firm in firms:
        firm.insert_many(ROWS)
        firm.create_indexes([IndexModel("tags"), IndexModel("n", unique=True)])

    def check(storage_format):
        members.kill_all()
        members.start().wait_until_caught_up()
        for member in members.members:
            there = member.client.shop
            for firm in firms:
                checked = there.command("validate", firm.name)
                assert checked["valid"] and checked["keysPerIndex"]["tags_1"] == 100
                assert there.command("collStats", firm.name)["storageFormat"] == storage_format
            # Only an index that is known to be multikey finds each once.
            assert there.firm0.count_documents({"tags": {"$gte": 10}}, hint="tags_1") == 41
            assert there.firm0.count_documents({"firm": 1}) == 18

    check(1)
    underway("migrate", "shop", "--to", 2, "--cluster-by", "firm", "--uri", members.uri)
    check(2)
    underway("migrate", "shop", "--to", 1, "--uri", members.uri)
    check(1)


def test_what_aborts_a_build_aborts_this_too(db):
    db.c.insert_many(ROWS)
    with pytest.raises(DuplicateKeyError):
        db.c.create_index("tags", unique=True)
    with pytest.raises(OperationFailure, match="parallel"):
        db.c.create_index([("firm", 1), ("tags", 1)])
    assert list(db.c.index_information()) == ["_id_"]


def test_few_documents_with_many_keys_are_left_to_a_job(db):
    db.c.insert_many({"tags": list(range(5000))} for _ in range(3))
    db.c.create_index("tags")
    assert db.command("validate", "c")["keysPerIndex"]["tags_1"] == 15_000


def test_listing_and_statistics_keep_to_their_database_and_name(shared_set, db):
    for database in (db, shared_set.client[db.name + "x"], shared_set.client[db.name[:-1]]):
        for name in ("firm", "firm1", "firm.1", "a"):
            database[name].insert_one({})
    assert db.list_collection_names() == ["a", "firm", "firm.1", "firm1"]
    assert db.list_collection_names(filter={"name": "firm"}) == ["firm"]
    assert db.list_collection_names(filter={"name": "fir"}) == []
    assert db.list_collection_names(filter={"name": {"$regex": "1"}}) == ["firm.1", "firm1"]
    assert (db.command("dbStats")["collections"], db.command("dbStats")["objects"]) == (4, 4)
