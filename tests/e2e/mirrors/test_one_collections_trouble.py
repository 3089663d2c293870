"""What the source does to one collection neither ends a mirror nor stops the others."""

import contextlib
import itertools
import struct
import threading
import time

import bson
import pytest
from bson import decode_iter
from bson.raw_bson import RawBSONDocument
from harness import BINARY, wait_until
from mirror_tools import BODY_OFFSET, assert_equal, watched_mirror
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from relay import relay, reply_to
from write_blocks import fails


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


def test_a_small_collection_that_is_always_replaced_holds_up_no_finish(make_set, make_mirror):
    """KB1154"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    shop.c.insert_one({})

    def before(command):
        if command.get("find") == "report":
            shop.command("aggregate", "c", pipeline=[{"$out": "report"}], cursor={}, check=False)

    with watched_mirror(make_mirror, source, target, before) as mirror:
        shop.report.create_index("a", unique=True)
        mirror.finish()
    assert_equal(mirror)


def test_check_names_a_mongodb_that_is_too_old_to_be_a_target(make_set, make_mirror):
    """KB1271. The relay gives MongoDB a field that it does not know either."""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.insert_one({})

    def answer(request, forward):
        return forward(request.replace(b"bypassEmptyTsReplacement", b"bypassEmptyTsReplacemenT"))

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        assert "7.0.13" in fails(make_mirror(source, target, uris=uris), "check")


def test_check_counts_collections_and_partial_conditions(make_set, make_mirror):
    """KB1277. The relay lists 10,000 more collections in the target."""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    target.client.crm.c.insert_one({})
    for name in "ab":
        wide = {f"{name}{number}": 1 for number in range(300)}
        source.client.shop.c.create_index(name, partialFilterExpression=wide)

    def answer(request, forward):
        reply = forward(request)
        if b"listCollections" not in request or b"crm" not in request:
            return reply
        body = bson.decode(reply[BODY_OFFSET:])
        (entry,) = body["cursor"]["firstBatch"]
        body["cursor"]["firstBatch"] = [entry | {"name": f"c{n}"} for n in range(10_000)]
        return reply_to(request, body)

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        said = fails(make_mirror(source, target, uris=uris), "check")
    assert "10001 collections" in said and "512 conditions" in said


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


def test_finish_fails_if_replacements_keep_the_mirror_behind(make_set, make_mirror):
    """KB1772. The relay makes each batch of changes later than the last."""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop, slow, batches = source.client.shop, threading.Event(), itertools.count()
    shop.c.insert_one({})

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if slow.is_set() and "getMore" in command:
            for n in range(5):
                out = [{"$out": f"report{n}"}]
                shop.command("aggregate", "c", pipeline=out, cursor={}, check=False)
            time.sleep(0.3 + 0.1 * next(batches))
        return reply

    with relay(source.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            mirror.start().following()
            slow.set()
            mirror.wait_until(target.client.shop.report0.find_one)
            said = fails(mirror, "finish", "--max-pause-seconds", 1)
            assert "is replaced so often that the mirror does not catch up" in said
            slow.clear()
            mirror.finish()
    assert_equal(mirror)


def test_a_large_collection_that_is_always_replaced_needs_a_long_pause(make_set, make_mirror):
    """KB1154. The relay makes it seem large."""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop = source.client.shop
    shop.c.insert_one({})

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if command.get("count") == "report":
            return reply_to(request, {"n": 100_000, "ok": 1})
        if command.get("find") == "report":
            shop.command("aggregate", "c", pipeline=[{"$out": "report"}], cursor={}, check=False)
        return forward(request)

    with relay(source.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            mirror.start().following()
            shop.report.insert_one({})
            assert "shop.report is replaced faster" in fails(mirror, "finish")
            shop.c.insert_one({})
            mirror.finish()
    assert_equal(mirror)


def test_check_names_what_a_mongodb_target_cannot_make_or_use(make_set, make_mirror):
    """KB1628"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    kinds = {
        "capped": {"capped": True, "size": 4096},
        "series": {"timeseries": {"timeField": "at"}},
        "clustered": {"clusteredIndex": {"key": {"_id": 1}, "unique": True}},
    }
    for name, options in kinds.items():
        target.client.shop.create_collection(name, **options)
    names = [*kinds, "app.system.logs"]
    for name in names:
        source.client.shop[name].insert_one({})
    said = fails(make_mirror(source, target), "check")
    assert [name for name in names if f"shop.{name}" in said] == names


@pytest.mark.skipif("san/" in BINARY, reason="its size takes minutes under a sanitizer")
@pytest.mark.timed
def test_a_large_collection_that_is_always_replaced_holds_up_no_finish(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    client, lock, rounds = source.client, threading.Lock(), []
    client.staging.c.insert_many({} for _ in range(20_001))

    def replace():
        client.staging.c.aggregate([{"$out": "report"}])
        rename = {"renameCollection": "staging.report", "to": "shop.report", "dropTarget": True}
        return client.admin.command(rename, check=False)["ok"]

    def before(command):
        with lock:
            if command.get("find") == "report":
                rounds.append(replace())

    with watched_mirror(make_mirror, source, target, before, "--db", "shop") as mirror:
        replace()
        mirror.finish()
    assert not all(rounds)  # The pause has stopped that program.
