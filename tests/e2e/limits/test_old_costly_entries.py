"""What earlier releases logged or stored, though it is past today's limits."""

import contextlib
import tarfile
from pathlib import Path

import pymongo
import pytest
from bson import Regex
from harness import BINARY, wait_until
from job_tools import Job
from limits.test_costly_entries import MARKS, peak_mib, processor_seconds
from old_directories import FLAGS
from pymongo.errors import DuplicateKeyError, OperationFailure, PyMongoError, WriteError
from refusals import refused

# Release 0.3.1, killed just after it inserted {t: 60,000 bytes, a: 1,000 numbers} into shop.c,
# which has four indexes that begin with {t: 1, a: 1}.
OVERSIZED_INSERT = Path(__file__).with_name("oversized-insert-0.3.1.tar.xz")
ENGLISH = {"locale": "en"}
# With a Japanese voicing mark, only ICU can make the key of a run, and that is slow.
either_key = pytest.mark.parametrize("end", ["", "\u3099"], ids=["quick", "slow"])


def start_old(make_set, release, size=1):
    members = make_set(size, start=False)
    for member in members.members:
        member.binary = release
    return members.start()


def upgrade(members, stop):
    for member in members.members:
        stop(member)
        member.binary = BINARY
    members.renew_client()
    return members.start()


@pytest.mark.skipif("san/" in BINARY, reason="a sanitizer has its own allocator")
def test_an_old_logs_oversized_insert_is_applied_in_bounded_memory(make_set):
    members = make_set(1, FLAGS, start=False)
    with tarfile.open(OVERSIZED_INSERT) as archive:
        archive.extractall(members.root, filter="data")
    member = members.start().members[0]
    shop = member.client.shop
    wait_until(lambda: shop.c.count_documents({}) == 2, "the log to be replayed")
    # Its entries take 240 MB. Those of a document that is accepted today take 64 MiB at most.
    assert peak_mib(member) < 400
    wait_until(lambda: len(shop.c.index_information()) == 5, "the indexes to be built again")
    assert shop.command("validate", "c")["valid"]


def test_a_stored_run_of_marks_is_cheap_to_delete(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    [member] = members.members

    def cost(write, argument):
        before = processor_seconds(member)
        write(argument)
        members.wait_until_caught_up()
        return processor_seconds(member) - before

    member.client.shop.c.create_index("name", collation=ENGLISH)
    member.client.shop.c.insert_one({"_id": 0, "name": "Ann"})
    insert = cost(member.client.shop.c.insert_one, {"_id": 1, "name": MARKS[:7000]})
    shop = upgrade(members, lambda member: member.stop()).client.shop
    delete = cost(shop.c.delete_one, {"_id": 1})
    assert delete < insert / 20
    shop.c.insert_one({"_id": 1, "name": "Bob"})
    assert shop.c.distinct("_id", {"name": {"$gt": ""}}, collation=ENGLISH, hint="name_1") == [0, 1]
    assert shop.command("validate", "c")["valid"]


@either_key
def test_a_set_whose_log_has_a_run_of_marks_starts_and_can_delete_it(make_set, release_0_6_0, end):
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    shop = members.client.shop
    shop.c.insert_many([{"_id": 0, "name": "Ann"}, {"_id": 1, "name": MARKS + end}])
    with contextlib.suppress(PyMongoError), pymongo.timeout(1):
        shop.c.create_index("name", collation=ENGLISH)
    shop = upgrade(members, lambda member: member.kill()).client.shop
    shop.other.insert_one({})
    assert shop.c.find_one_and_delete({"_id": 1})["name"] == MARKS + end
    shop.c.create_index("name", collation=ENGLISH)
    assert shop.command("validate", "c")["valid"]


def test_a_logged_insert_of_marks_is_keyed_by_a_job(make_set, release_0_6_0):
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    shop = members.client.shop
    shop.c.create_index("name", collation=ENGLISH, unique=True)
    shop.c.insert_many({"_id": n, "name": f"user {n}"} for n in range(1, 2000))
    shop.c.insert_one({"_id": 0, "name": MARKS[:6000]})
    shop = upgrade(members, lambda member: member.kill()).client.shop
    assert "is too costly for the index name_1" in member.log()
    wait_until(lambda: "name_1" in shop.c.index_information(), "the index to be built again")
    assert shop.command("validate", "c")["keysPerIndex"]["name_1"] == 2000
    with pytest.raises(DuplicateKeyError):
        shop.c.insert_one({"name": "user 1"})


@either_key
def test_deleting_a_run_of_marks_during_a_migration_keeps_its_index(make_set, release_0_6_0, end):
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    shop = members.client.shop
    shop.c.create_index("name", collation=ENGLISH, unique=True)
    shop.c.insert_one({"_id": 0, "name": MARKS[:6000] + end, "firm": 1})
    shop.c.insert_many({"_id": n, "name": f"user {n}", "firm": 1} for n in range(1, 2000))
    shop = upgrade(members, lambda member: member.stop()).client.shop
    reply = shop.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=20)
    job = Job(members, reply["jobId"])
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    shop.c.delete_one({"_id": 0})
    with pytest.raises(DuplicateKeyError):
        shop.c.insert_one({"name": "user 1"})
    job.limit(0)
    job.await_end()
    assert "too costly for the index" not in member.log()
    validation = shop.command("validate", "c")
    assert validation["valid"] and validation["keysPerIndex"]["name_1"] == 1999


@pytest.mark.parametrize("more", [{}, {"$expr": {"$gt": ["$$NOW", None]}}], ids=["plain", "clock"])
def test_a_stored_validator_with_wide_ranges_judges_as_before(make_set, release_0_6_0, more):
    members = start_old(make_set, release_0_6_0)
    pattern = "^" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$"
    validator = {"n": {"$regex": pattern, "$options": "i"}, **more}
    members.client.shop.create_collection("c", validator=validator)
    shop = upgrade(members, lambda member: member.stop()).client.shop
    shop.c.insert_one({"n": "abc"})
    with pytest.raises(WriteError, match="failed validation"):
        shop.c.insert_one({"n": "123"})
    with pytest.raises(OperationFailure, match="caseless ranges"):
        shop.create_collection("new", validator=validator)


def test_a_stored_validators_expression_keeps_its_wide_ranges(make_set, release_0_6_0):
    """KB1685"""
    members = start_old(make_set, release_0_6_0)
    pattern = "^" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$"
    matches = {"$regexMatch": {"input": "$s", "regex": pattern, "options": "i"}}
    old = members.client.shop.create_collection(
        "c", validator={"$expr": matches}, validationLevel="moderate"
    )
    old.insert_one({"_id": 1, "s": "ok"})
    collection = upgrade(members, lambda member: member.stop()).client.shop.c
    with refused(121):
        collection.update_one({"_id": 1}, {"$set": {"s": "123"}})
    collection.insert_one({"s": "fine"})


@pytest.mark.parametrize(
    "collation, name",
    [(ENGLISH, MARKS[:16_000]), ({"locale": "vi", "strength": 5}, "e" + "\u0f73\u0302" * 7000)],
    ids=["en", "vi"],
)
def test_a_stored_run_of_marks_is_cheap_to_validate(make_set, release_0_6_0, collation, name):
    """KB1226"""
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    members.client.shop.c.create_index("name", collation=collation)
    before = processor_seconds(member)
    members.client.shop.c.insert_one({"name": name})
    members.wait_until_caught_up()
    insert = processor_seconds(member) - before
    shop = upgrade(members, lambda member: member.stop()).client.shop
    before = processor_seconds(member)
    assert shop.command("validate", "c")["valid"]
    # A sanitizer slows down our code, but not ICU.
    assert "san/" in BINARY or processor_seconds(member) - before < insert / 20


def starts_over(members, names):
    """Whether a migration starts again when the documents with these names are deleted."""
    [member] = members.members
    shop = members.client.shop
    shop.c.create_index("name", collation=ENGLISH)
    shop.c.insert_many({"_id": n, "name": name, "firm": 1} for n, name in names.items())
    shop.c.insert_many({"_id": n, "name": f"user {n}", "firm": 1} for n in range(1, 10_000))
    shop = upgrade(members, lambda member: member.stop()).client.shop
    reply = shop.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=20)
    job = Job(members, reply["jobId"])
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    for n in names:
        shop.c.delete_one({"_id": n})
    job.limit(0)
    job.await_end()
    validation = shop.command("validate", "c")
    assert validation["valid"] and validation["keysPerIndex"]["name_1"] == 9999
    return "starts again" in member.log()


def test_deleting_a_run_of_marks_keeps_the_work_of_a_migration(make_set, release_0_6_0):
    """KB1663"""
    run = MARKS[:4200]
    names = {-1: [run, "Ann", "Bob"], 0: run, 10_000: run}
    assert not starts_over(start_old(make_set, release_0_6_0), names)


def test_a_small_document_past_the_limit_can_change_its_other_fields(make_set, release_0_6_0):
    """KB1813"""
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    run = "\u0307" * 450 + "\u0316"
    old = members.client.shop.c
    old.create_index("name", collation=ENGLISH, unique=True)
    old.create_index("rank")
    old.insert_many([{"_id": 0, "name": "a" + run}, {"_id": 1, "name": "b" + run, "p": "p" * 3000}])
    client = upgrade(members, lambda member: member.stop()).client
    collection = client.shop.c
    with pytest.raises(OperationFailure, match="too many combining marks"):
        collection.insert_one({"name": "c" + run})
    collection.update_one({"_id": 0}, {"$inc": {"logins": 1}})
    collection.update_one({"_id": 1}, {"$unset": {"p": 1}})
    collection.update_many({}, {"$set": {"rank": 1}})
    with client.start_session() as session, session.start_transaction():
        collection.update_one({"_id": 0}, {"$inc": {"logins": 1}}, session=session)
    members.wait_until_caught_up()
    assert "too costly for the index" not in member.log()
    assert collection.find_one({"_id": 0})["logins"] == 2
    validation = client.shop.command("validate", "c")
    assert validation["valid"] and validation["keysPerIndex"]["name_1"] == 2


def test_a_stored_view_keeps_its_wide_ranges(make_set, release_0_6_0):
    """KB1685"""
    members = start_old(make_set, release_0_6_0)

    def wide(letter):
        return f"^{letter}?" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$"

    filters = {
        "text": {"s": {"$regex": wide("a"), "$options": "i"}},
        "value": {"s": {"$in": [Regex(wide("b"), "i")]}},
        "expression": {
            "$expr": {"$regexMatch": {"input": "$s", "regex": wide("c"), "options": "i"}}
        },
        "schema": {"$jsonSchema": {"properties": {"s": {"pattern": "(?i)" + wide("d")}}}},
    }
    old = members.client.shop
    old.c.insert_many([{"_id": 1, "s": "OK"}, {"_id": 2, "s": "123"}])
    for name, condition in filters.items():
        old.create_collection(name, viewOn="c", pipeline=[{"$match": condition}])
    shop = upgrade(members, lambda member: member.stop()).client.shop
    for name in filters:
        assert list(shop[name].find()) == [{"_id": 1, "s": "OK"}]
    with pytest.raises(OperationFailure, match="caseless ranges"):
        shop.text.find_one({"s": Regex(wide("e"), "i")})
    # Or reading a new view would lift the limit for any pattern.
    with pytest.raises(OperationFailure, match="caseless ranges"):
        stage = {"$set": {"x": {"$literal": Regex(wide("e"), "i")}}}
        shop.create_collection("new", viewOn="c", pipeline=[stage])


def test_a_stored_validator_keeps_a_wide_pattern_that_it_only_passes_on(make_set, release_0_6_0):
    """KB1811"""
    members = start_old(make_set, release_0_6_0)
    wide = [f"^{letter}?" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$" for letter in "abc"]

    def matches(regex):
        return {"$regexMatch": {"input": "$s", "regex": regex, "options": "i"}}

    rules = {
        "literal": matches({"$literal": Regex(wide[0])}),
        "cond": matches({"$cond": ["$other", "^$", wide[1]]}),
        "let": {"$let": {"vars": {"pattern": wide[2]}, "in": matches("$$pattern")}},
    }
    for name, rule in rules.items():
        members.client.shop.create_collection(name, validator={"$expr": rule})
    shop = upgrade(members, lambda member: member.stop()).client.shop
    for name, rule in rules.items():
        shop[name].insert_one({"s": "OK"})
        with pytest.raises(OperationFailure, match="caseless ranges"):
            shop.create_collection("new", validator={"$expr": rule})


def test_wide_ranges_that_are_not_caseless_have_no_limit(db):
    """KB1841"""
    wide = "^" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "$"
    passed_on = {"$regexMatch": {"input": "$s", "regex": {"$literal": wide}}}
    beside_a_field = {"s": {"$regex": wide}, "regex": {"$exists": False}}
    for name, validator in {"a": {"$expr": passed_on}, "b": beside_a_field}.items():
        db.create_collection(name, validator=validator).insert_one({"s": "ok"})
        with refused(121):
            db[name].insert_one({"s": "OK"})


def test_a_new_validator_cannot_bring_in_wide_ranges(db):
    """KB1750"""
    pattern = "^" + r"[a-z\x{a0}-\x{10ffff}]?" * 50 + "new$"

    def validator(regex):
        return {"$expr": {"$regexMatch": {"input": "$s", "regex": regex, "options": "i"}}}

    db.create_collection("c", validator=validator("$pattern"))
    db.c.insert_one({"s": "NEW", "pattern": "^new$"})
    with pytest.raises(WriteError):
        db.c.insert_one({"s": "NEW", "pattern": pattern})
    with pytest.raises(OperationFailure, match="caseless ranges"):
        db.command("collMod", "c", validator=validator(pattern))
