"""What the source does to one collection neither ends a mirror nor stops the others."""

import contextlib
import struct

import pytest
from bson.raw_bson import RawBSONDocument
from harness import BINARY, wait_until
from mirror_tools import assert_equal, watched_mirror
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point


@contextlib.contextmanager
def held_build(mirror, name):
    """The MongoDB target is in the middle of building an index of this collection."""
    with fail_point(mirror.target, "hangAfterStartingIndexBuildUnlocked") as reach:
        mirror.source.client.shop[name].create_index("held")
        reach()
        yield


def arrives(mirror, name, document):
    mirror.source.client.shop[name].insert_one(document)
    mirror.wait_until(lambda: mirror.target.client.shop[name].find_one(document["_id"]))


def test_a_collection_that_is_always_replaced_stops_no_other(make_set, make_mirror):
    """KB1154"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop, replaced, replaces = source.client.shop, [], True
    shop.c.insert_one({})

    def before(command):
        if replaces and command.get("find") == "report":
            replaced.append(shop.c.aggregate([{"$out": "report"}]))

    with watched_mirror(make_mirror, source, target, before) as mirror:
        shop.report.insert_one({})
        wait_until(lambda: replaced)
        for number in range(3):
            arrives(mirror, "c", {"_id": number})
        shop.c.create_index("a")
        mirror.wait_until(lambda: "a_1" in target.client.shop.c.index_information())
        replaces = False
        mirror.finish()
    assert_equal(mirror)


def test_a_change_of_options_waits_for_mongodbs_build(make_set, make_mirror):
    """KB1155"""
    source, target = make_set(1, name="old"), make_set(1, WITH_FAIL_POINTS, kind=MongoSet)
    source.client.shop.c.insert_one({})
    mirror = make_mirror(source, target).start().following()
    with held_build(mirror, "c"):
        source.client.shop.command("collMod", "c", validationAction="warn", validationLevel="off")
        arrives(mirror, "c", {})
    mirror.finish()
    assert target.client.shop.c.options()["validationAction"] == "warn"


def test_a_dropped_index_refuses_no_document_during_anothers_build(make_set, make_mirror):
    """KB1276"""
    source, target = make_set(1, name="old"), make_set(1, WITH_FAIL_POINTS, kind=MongoSet)
    shop = source.client.shop
    shop.c.insert_one({})
    shop.pairs.create_index(["a", "b"])
    mirror = make_mirror(source, target).start().following()
    with held_build(mirror, "c"):
        shop.pairs.drop_indexes()
        arrives(mirror, "pairs", {"a": [1, 2], "b": [1, 2]})
    mirror.finish()
    assert_equal(mirror)


def test_a_unique_index_may_get_a_twin(make_set, make_mirror):
    """KB1276 and KB1277"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    c = source.client.shop.c
    c.create_index("number", unique=True)
    c.create_index("a", name="one", partialFilterExpression={"b": 1})
    c.create_index("a", name="other", partialFilterExpression={"b": {"$eq": 1}}, unique=True)
    mirror = make_mirror(source, target).start().following()
    c.create_index("number", name="plain")
    mirror.wait_until(lambda: "plain" in target.client.shop.c.index_information()).finish()
    indexes = target.client.shop.c.index_information()
    assert indexes.keys() == c.index_information().keys()
    assert {name for name, index in indexes.items() if index.get("unique")} == {"number_1", "other"}


def test_a_mongodb_target_builds_with_a_member_down(make_set, make_mirror):
    """KB1270"""
    source, target = make_set(1, name="old"), make_set(3, kind=MongoSet)
    source.client.shop.c.insert_one({})
    source.client.shop.c.create_index("a")
    target.followers()[0].kill()
    mirror = make_mirror(source, target)
    mirror.start().following().finish()
    assert_equal(mirror)


def test_check_names_databases_that_mongodb_takes_for_one(make_set, make_mirror):
    """KB1277"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    for name in ("shop", "Shop"):
        source.client[name].c.insert_one({})
    assert "Shop and shop" in make_mirror(source, target).command("check", check=False).stdout


def test_run_names_the_collection_that_it_cannot_read(make_set, make_mirror):
    """KB1277"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    fields = b"\x10_id\0\1\0\0\0\x05a\0\2\0\0\0\2ab\0"  # An old binary without its inner length.
    source.client.shop.c.insert_one(RawBSONDocument(struct.pack("<i", len(fields) + 4) + fields))
    mirror = make_mirror(source, target).start()
    assert mirror.exit_code() == 1
    assert "cannot copy shop.c" in mirror.log()


def test_collections_that_wait_for_their_turn_take_little_room_in_the_record(make_set, make_mirror):
    """KB1269"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    source.client.shop.c.insert_many({} for _ in range(12_000))
    ranges = []

    def before(command):
        if command.get("find") == "c" and not ranges:
            record = target.client.admin.underway_mirror.find_one({"pairs.ns": "shop.c"})
            ranges.append(len(record["pairs"][0]["uncopied"]))

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert ranges[0] == 2


@pytest.mark.skipif("san/" in BINARY, reason="its size takes minutes under a sanitizer")
def test_more_refusals_than_can_be_listed_are_no_conflict(make_set, make_mirror):
    """KB1272. The keys' new holders are read long before their old holders' deletes arrive."""
    old, new, count = make_set(1, name="old"), make_set(1, name="new"), 125_000
    c = old.client.shop.c
    c.insert_many({"_id": n, "n": n} for n in range(count))
    c.insert_many({"number": list(range(n, n + 5))} for n in range(0, count, 5))
    c.create_index("number", unique=True, sparse=True)
    make_mirror(old, new).start().following().finish()
    c = new.client.shop.c
    for _ in range(2):
        c.update_many({"n": {"$exists": True}}, {"$inc": {"changes": 1}})
    c.delete_many({"n": None})
    c.update_many({}, [{"$set": {"number": "$n"}}])
    back = make_mirror(new, old)
    back.start().following().finish()
    assert_equal(back)
