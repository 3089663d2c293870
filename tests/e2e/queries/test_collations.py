"""Collations of requests, indexes, collections and views."""

import datetime
from concurrent.futures import ThreadPoolExecutor

import pytest
from compare_collations import differences
from harness import wait_until
from mongodb import MongoSet
from pymongo import DeleteOne, ReplaceOne, UpdateOne
from pymongo.errors import DuplicateKeyError
from refusals import refused
from statement_tools import AS_JOB, SMALL_ATOMIC

CASELESS = {"locale": "en", "strength": 2}
SIMPLE = {"locale": "simple"}


def ids(cursor):
    return [each["_id"] for each in cursor]


def plan(cursor):
    return str(cursor.explain()["queryPlanner"]["winningPlan"])


def test_random_requests_answer_as_on_mongodb(make_set):
    ours, theirs = make_set(1).client.db, make_set(1, kind=MongoSet).client.db
    for seed in range(8):
        assert list(differences(ours, theirs, seed, requests=100)) == []


def test_a_caseless_unique_index_holds_one_spelling(db):
    db.users.insert_many([{"_id": 1, "email": "Ann@x.org"}, {"_id": 2, "email": "ann@x.org"}])
    with refused(11000, "Ann@x.org"):
        db.users.create_index("email", unique=True, collation=CASELESS)
    db.users.update_one({"_id": 2}, {"$set": {"email": "änn@x.org"}})
    db.users.create_index("email", unique=True, collation=CASELESS | {"version": "57.1"})
    with refused(11000) as refusal:
        db.users.insert_one({"email": "ANN@x.org"})
    assert refusal.value.details["keyValue"] == {"email": "ANN@x.org"}
    with db.client.start_session() as session, refused(11000), session.start_transaction():
        db.users.insert_one({"email": "bob@x.org"}, session=session)
        db.users.insert_one({"email": "BOB@x.org"}, session=session)

    def sign_up(email):
        try:
            return bool(db.users.insert_one({"email": email}))
        except DuplicateKeyError:
            return False

    with ThreadPoolExecutor(4) as pool:
        emails = [f"{name}{n}" for n in range(20) for name in ("cy", "Cy", "cY", "CY")]
        assert sum(pool.map(sign_up, emails)) == 20


def test_an_index_serves_strings_only_under_its_own_collation(db):
    db.c.insert_many({"_id": n, "k": k} for n, k in enumerate(["b", "A", "B", "a", 7]))
    db.c.create_index("k", collation=CASELESS)
    for _ in range(2):  # The second time, the shapes have been planned.
        assert ids(db.c.find({"k": 7})) == [4]
        assert ids(db.c.find({"k": "a"})) == [3]
        assert ids(db.c.find({"k": "a"}, collation=CASELESS)) == [1, 3]
    assert "COLLSCAN" in plan(db.c.find({"k": "a"}))
    assert "IXSCAN" in plan(db.c.find({"k": 7}))
    assert "SORT" in plan(db.c.find().sort("k"))
    only_key = db.c.find({"k": {"$gte": "a"}}, {"_id": 0, "k": 1}, collation=CASELESS).sort("k")
    assert "FETCH" in plan(only_key) and "SORT" not in plan(only_key)
    assert [each["k"] for each in only_key] == ["A", "a", "b", "B"]
    with refused(86):
        db.c.create_index("k")
    db.c.create_index("k", name="exact")
    assert "exact" in plan(db.c.find({"k": "a"}))


@pytest.mark.parametrize("options", [{}, {"storageFormat": 2, "clusterBy": "k"}])
def test_a_default_collation_decides_which_ids_are_equal(db, options):
    valid = {"k": {"$in": ["x", None]}}
    c = db.create_collection("c", collation=CASELESS, validator=valid, **options)
    c.insert_many([{"_id": "B", "k": "X"}, {"_id": "a"}, {"_id": {"n": "c"}}, {"_id": 1}])
    for taken in ("b", {"n": "C"}):
        with refused(11000, "_id_"):
            c.insert_one({"_id": taken})
    with refused(66):
        c.replace_one({"_id": "A"}, {"_id": "A"})
    assert c.update_one({"_id": "A"}, {"$set": {"k": "x"}}, upsert=True).modified_count == 1
    assert c.find_one({"_id": "A"}, collation=SIMPLE) is None
    assert "IXSCAN" in plan(c.find({"_id": "A"})) and "SORT" not in plan(c.find().sort("_id"))
    c.create_index("k")
    c.create_index("k", name="exact", collation=SIMPLE)
    c.aggregate([{"$out": "c"}])
    assert ids(c.find().sort("_id")) == [1, "a", "B", {"n": "c"}]
    default = c.options()["collation"]
    listed = [(each["name"], each.get("collation")) for each in c.list_indexes()]
    assert listed == [("_id_", default), ("k_1", default), ("exact", None)]
    c.drop_indexes()
    assert db.command("collStats", "c")["nindexes"] == 1
    with refused(11000):
        c.insert_one({"_id": "b"})
    assert db.command("validate", "c")["valid"]


@pytest.mark.parametrize("options", [{}, {"storageFormat": 2, "clusterBy": "k"}])
def test_writes_by_a_collated_id_share_log_entries(make_set, options):
    client, count = make_set(1).client, 1000
    c = client.db.create_collection("c", collation=CASELESS, **options)
    names = [f"Name {n}" for n in range(count)]
    spellings = [spelt for name in names for spelt in (name, name.upper(), name)]
    add = [UpdateOne({"_id": spelt}, {"$inc": {"k": 1}}, upsert=True) for spelt in spellings]
    assert [c.bulk_write(add).upserted_count for _ in range(2)] == [count, 0]
    replace = [ReplaceOne({"_id": name.lower(), "k": 6}, {"k": 0}) for name in names * 2]
    assert c.bulk_write(replace).matched_count == count
    assert {each["_id"]: each["k"] for each in c.find()} == dict.fromkeys(names, 0)
    assert c.delete_one({"_id": "name 0"}, collation={"locale": "en"}).deleted_count == 0
    assert c.delete_one({"_id": "näme 0"}, collation=CASELESS | {"strength": 1}).deleted_count == 1
    delete = [DeleteOne({"_id": spelt.swapcase()}) for spelt in spellings]
    assert c.bulk_write(delete).deleted_count == count - 1
    assert client.admin.command("replSetGetStatus")["applied"] < count / 2


def test_rival_spellings_of_an_id_meet_in_one_document(db):
    c = db.create_collection("c", collation=CASELESS)

    def add_and_take(name):
        add = [UpdateOne({"_id": f"{name}{n}"}, {"$inc": {"n": 1}}, upsert=True) for n in range(3)]
        taken = 0
        for turn in range(150):
            c.bulk_write(add[: 1 + turn % 3])
            taken += (c.find_one_and_delete({"_id": f"{name}{turn % 2}"}) or {"n": 0})["n"]
        return taken

    with ThreadPoolExecutor(4) as pool:
        taken = sum(pool.map(add_and_take, ("cy", "Cy", "cY", "CY")))
    assert taken + sum(each["n"] for each in c.find()) == 4 * 150 * 2


def test_create_refuses_another_collation_than_the_collection_has(db):
    for name, own, other in (("a", CASELESS, SIMPLE), ("b", SIMPLE, CASELESS)):
        for options in ({"collation": own}, {"collation": own}, {}):
            db.command("create", name, **options)
        with refused(48):
            db.command("create", name, collation=other)


def test_a_view_has_only_its_own_collation(db):
    db.create_collection("c", collation=CASELESS).insert_one({"_id": "a"})
    db.create_collection("exact", viewOn="c")
    db.create_collection("loose", viewOn="c", collation=CASELESS)
    db.command("collMod", "loose", viewOn="c", pipeline=[{"$match": {"_id": "A"}}])
    assert (ids(db.exact.find({"_id": "A"})), ids(db.loose.find({"_id": "A"}))) == ([], ["a"])
    with refused(167):
        db.loose.find_one(collation=SIMPLE)
    with refused(167):
        db.c.aggregate([{"$unionWith": "exact"}])
    with refused(167):
        db.create_collection("mixed", viewOn="loose")


@pytest.mark.parametrize(
    "reader", [{"viewOn": "base"}, {"viewOn": "c", "pipeline": [{"$unionWith": "base"}]}]
)
def test_a_new_view_needs_the_collation_of_those_that_read_it(db, reader):
    """KB1758"""
    db.create_collection("top", **reader)
    with refused(167):
        db.create_collection("base", viewOn="c", collation=CASELESS)
    db.create_collection("bas", viewOn="c", collation=CASELESS)
    db.create_collection("base", viewOn="c")
    assert list(db.top.find()) == []
    with refused(48):  # KB1821
        db.command("create", "base", viewOn="c", collation=CASELESS)


def test_merge_matches_by_the_collation_of_the_unique_index(db):
    db.c.insert_many([{"k": "A", "n": 1}, {"k": "b", "n": 2}, {"k": "B", "n": 3}])
    db.t.create_index("k", unique=True, collation=CASELESS)
    db.t.insert_one({"k": "a"})
    pipeline = [{"$unset": "_id"}, {"$merge": {"into": "t", "on": "k"}}]
    with refused(51183):
        db.c.aggregate(pipeline)
    db.c.aggregate(pipeline, collation=CASELESS)
    assert db.t.distinct("n") == [1, 3]


def test_a_change_stream_filters_by_its_collation(db):
    db.create_collection("c")
    # PyMongo's watch() does not send its collation.
    pipeline = [{"$changeStream": {}}, {"$match": {"fullDocument.k": "a"}}]
    with db.c.aggregate(pipeline, collation=CASELESS) as stream:
        db.c.insert_many({"k": k} for k in "bAaa")
        assert [stream.next()["fullDocument"]["k"] for _ in range(2)] == ["A", "a"]


def test_a_partial_ttl_index_deletes_by_its_own_collation(db):
    old = datetime.datetime(2000, 1, 1)
    db.c.insert_many({"_id": k, "k": k, "at": old} for k in ("done", "DONE", "open"))
    partial = {"partialFilterExpression": {"k": "done"}, "collation": CASELESS}
    db.c.create_index("at", expireAfterSeconds=0, **partial)
    wait_until(lambda: ids(db.c.find()) == ["open"])


def test_a_large_statement_keeps_its_collation_when_it_resumes(make_set):
    members = make_set(1, flags=SMALL_ATOMIC)
    c, member = members.client.db.c, members.members[0]
    c.insert_many({"_id": f"{k}{n}", "k": k, "x": "x" * 999} for k in "aAbB" for n in range(1500))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(
            c.update_many, {"k": {"$lte": "b"}}, {"$inc": {"n": 1}}, collation=CASELESS, **AS_JOB
        )
        wait_until(lambda: c.find_one({"_id": "A0", "n": 1}), interval=0)
        member.kill()
    members.start()
    wait_until(lambda: not member.jobs())
    assert c.count_documents({"n": 1}) == 6000


def test_numbers_in_native_digits_have_one_order(db):
    numeric = {"locale": "ar", "numericOrdering": True}
    digits = str.maketrans("0123456789", "".join(chr(0x660 + i) for i in range(10)))
    numbers = [15, 105, 1005, 11, 100, 1000, 103, 13, 1003, 20, 101]
    db.c.insert_many({"_id": i, "n": str(n).translate(digits)} for i, n in enumerate(numbers))
    least = {"$min": "$n", "window": {"documents": [-2, 0]}}
    windows = [{"$setWindowFields": {"sortBy": {"_id": 1}, "output": {"least": least}}}]
    assert db.c.count_documents({"n": "15".translate(digits)}, collation=numeric) == 1
    found = [int(row["least"]) for row in db.c.aggregate(windows, collation=numeric)]
    assert found == [min(numbers[max(0, i - 2) : i + 1]) for i in range(len(numbers))]
    assert db.c.delete_many({"n": "15".translate(digits)}, collation=numeric).deleted_count == 1
