"""Pipelines that write."""

import itertools
import random
import resource
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from mongodb import MongoSet
from pymongo.errors import OperationFailure, PyMongoError
from refusals import refused
from replica_tools import running_out, unfinished_output
from statement_tools import AS_JOB

ADD = [{"$set": {"n": {"$add": ["$n", "$$new.n"]}}}]


def stored(collection, projection=None):
    return sorted(collection.find({}, projection), key=lambda each: repr(sorted(each.items())))


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
def test_merge_answers_as_mongodb_does(db, make_set, options):
    other = make_set(1, kind=MongoSet).client.db
    chance = random.Random(1)
    matched = [{"whenMatched": mode} for mode in ("merge", "replace", "keepExisting", "fail", ADD)]
    matched.append({"let": {"n": "$n"}, "whenMatched": [{"$set": {"both": ["$n", "$$n"]}}]})
    keys = ["_id", "k", ["k", "d.e"], "unindexed"]
    for modes, unmatched, on in itertools.product(matched, ("insert", "discard", "fail"), keys):
        results = [
            {"k": k, "d": {"e": 0}, "n": n} | ({"_id": k} if on == "_id" else {})
            for n, k in enumerate(chance.choices(range(chance.choice([3, 6])), k=6))
        ]
        stage = {"$merge": {"into": "t", "on": on, "whenNotMatched": unmatched, **modes}}
        outcomes = []
        for each in (db, other):
            each.t.delete_many({})
            each.t.create_index("k", unique=True)
            each.t.create_index(["d.e", "k"], unique=True)
            each.t.insert_many({"_id": k, "k": k, "d": {"e": 0}, "n": 9, "x": 1} for k in range(3))
            try:
                each.aggregate([{"$documents": results}, stage], **options)
                outcomes.append(stored(each.t, {"_id": 0}))
            except OperationFailure as error:
                outcomes.append(error.code)
        assert outcomes[0] == outcomes[1], (stage, results)


def test_out_replaces_its_target_whole_and_keeps_its_definition(db):
    db.c.insert_many({"_id": n, "k": n} for n in range(9000))
    db.command("create", "t", storageFormat=2, clusterBy="k", validator={"k": {"$gte": 0}})
    db.t.create_index("k", unique=True)
    db.t.insert_one({"_id": "old", "k": 0})
    definition = db.t.options(), db.t.index_information()
    for code, last in ((11000, 0), (121, -1)):
        key = {"$cond": [{"$eq": ["$k", 8999]}, last, "$k"]}
        with refused(code):
            db.c.aggregate([{"$set": {"k": key}}, {"$out": "t"}])
        assert stored(db.t) == [{"_id": "old", "k": 0}]
    assert list(db.c.aggregate([{"$out": {"db": db.name, "coll": "t"}}])) == []
    assert stored(db.t) == stored(db.c)
    db.t.aggregate([{"$match": {"k": -1}}, {"$out": "t"}])
    assert stored(db.t) == []
    assert (db.t.options(), db.t.index_information()) == definition
    assert sorted(db.list_collection_names()) == ["c", "t"]


def test_out_keeps_an_index_that_is_prepared_to_become_unique(db):
    db.c.insert_many({"_id": n, "k": n} for n in range(3))
    db.t.create_index("k")
    db.command("collMod", "t", index={"name": "k_1", "prepareUnique": True})
    indexes = db.t.index_information()
    with refused(11000):
        db.c.aggregate([{"$set": {"k": 0}}, {"$out": "t"}])
    db.c.aggregate([{"$out": "t"}])
    assert (stored(db.t), db.t.index_information()) == (stored(db.c), indexes)
    with refused(11000):
        db.t.insert_one({"k": 0})


def test_a_merge_is_atomic_or_refused_unless_it_asks_for_batches(db):
    db.c.insert_many({"_id": n, "n": 1} for n in range(200))
    db.t.insert_one({"_id": 199, "n": 1})
    widen = {"$set": {"x": "x" * 100_000}}
    with refused(11000):
        db.c.aggregate([{"$skip": 150}, widen, {"$merge": {"into": "t", "whenMatched": "fail"}}])
    with refused(257, "runAsJob"):
        db.c.aggregate([widen, {"$merge": "t"}])
    assert stored(db.t) == [{"_id": 199, "n": 1}]
    db.c.aggregate([widen, {"$merge": "t"}], comment="runAsJob")
    db.c.aggregate([{"$merge": {"into": "t", "whenMatched": ADD}}], comment="runAsJob")
    assert db.t.count_documents({"n": 2, "x": {"$exists": True}}) == 200


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
def test_merges_at_once_lose_no_increment(db, options):
    db.c.insert_many({"_id": n, "n": 1} for n in range(20))
    pipeline = [{"$merge": {"into": "t", "whenMatched": ADD}}]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: db.c.aggregate(pipeline, **options), range(12)))
    assert db.t.count_documents({"n": 12}) == 20


@pytest.mark.parametrize("name", ["$out", "$merge"])
def test_where_a_pipeline_may_not_write(shared_set, db, name):
    db.c.insert_one({})
    db.command("create", "view", viewOn="c")
    with refused(166):
        db.c.aggregate([{name: "view"}])
    with refused(naming=name):
        db.c.aggregate([{name: "t"}, {"$limit": 1}])
    with refused(238, "$documents"):
        db.aggregate([{"$listLocalSessions": {}}, {name: "t"}])
    with db.client.start_session() as session, refused(263):
        session.with_transaction(lambda _: db.c.aggregate([{name: "t"}], session=session))
    with pytest.raises(PyMongoError, match="not primary.*read preference"):
        shared_set.followers()[0].client[db.name].c.aggregate([{name: "t"}])
    db.client.admin.command("setWriteBlock", {"name": db.name, "scope": {"db": db.name}})
    with refused(371):
        db.c.aggregate([{name: "t"}])
    assert sorted(db.list_collection_names()) == ["c", "view"]


@pytest.mark.parametrize("end", ["killOp", "kill", "stop"])
def test_an_out_that_is_cut_short_leaves_nothing(make_set, end):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"_id": n} for n in range(3000))
    db.t.insert_one({"_id": "old"})
    slow = {"$set": {"n": {"$sum": {"$range": ["$_id", 2_000_000]}}}}
    with ThreadPoolExecutor(1) as pool:
        out = pool.submit(db.c.aggregate, [slow, {"$out": "t"}])
        wait_until(lambda: len(db.list_collection_names()) == 3)
        if end == "killOp":
            admin = members.client.admin
            (found,) = admin.command({"currentOp": 1, "command.aggregate": "c"})["inprog"]
            admin.command("killOp", op=found["opid"])
        else:
            getattr(members.leader(), end)()
        assert isinstance(out.exception(), PyMongoError)
    wait_until(lambda: sorted(db.list_collection_names()) == ["c", "t"])
    assert stored(db.t) == [{"_id": "old"}]


def test_a_merge_that_fails_names_the_key_and_says_if_batches_stay(db):
    db.c.insert_many({"_id": n, "x": "x" * 2**20} for n in range(3))
    db.t.insert_one({"_id": 2})
    merge = {"$merge": {"into": "t", "whenMatched": "fail"}}
    for options, kept in (({}, 1), ({"comment": "runAsJob"}, 3)):
        with refused(11000) as caught:
            db.command("aggregate", "c", pipeline=[merge], cursor={}, **options)
        reply = caught.value.details
        assert (reply["keyPattern"], reply["keyValue"]) == ({"_id": 1}, {"_id": 2})
        assert ("writeConcernError" in reply) == (kept > 1)
        assert db.t.count_documents({}) == kept


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
def test_results_that_match_one_document_by_different_values_all_count(db, options):
    db.t.create_index("k", unique=True)
    db.t.insert_many({"_id": n, "k": [2 * n, 2 * n + 1], "n": 0} for n in range(50))
    db.c.insert_many({"k": k % 100, "n": 1} for k in range(300))
    db.c.aggregate([{"$merge": {"into": "t", "on": "k", "whenMatched": ADD}}], **options)
    assert [each["n"] for each in db.t.find()] == [6] * 50


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
def test_a_result_matches_what_the_earlier_ones_have_left(db, options):
    db.t.create_index("k", unique=True)
    db.t.insert_one({"k": 1, "n": 0})
    moves_on = [*ADD, {"$set": {"k": {"$add": ["$k", 1]}}}]
    results = [{"k": k, "n": 1} for k in (1, 2, 1, 7, 7, 8)]
    stage = {"$merge": {"into": "t", "on": "k", "whenMatched": moves_on}}
    db.aggregate([{"$documents": results}, stage], **options)
    assert stored(db.t, {"_id": 0}) == [{"k": 1, "n": 1}, {"k": 3, "n": 2}, {"k": 9, "n": 3}]


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
def test_a_result_takes_the_unique_key_that_an_earlier_one_has_freed(db, options):
    db.t.create_index("u", unique=True)
    db.t.insert_many([{"_id": 1, "u": 1}, {"_id": 2, "u": 2}])
    results = [{"_id": 1, "u": 0}, {"_id": 2, "u": 1}, {"_id": 1, "u": 2}]
    db.aggregate([{"$documents": results}, {"$merge": "t"}], **options)
    assert stored(db.t) == [{"_id": 1, "u": 2}, {"_id": 2, "u": 1}]


def test_unchanged_matches_do_not_count_against_a_merge(db):
    db.t.insert_many({"_id": n, "n": 0, "notes": "x" * 100_000} for n in range(200))
    results = [{"_id": n, "n": int(n == 199)} for n in range(200)]
    db.aggregate([{"$documents": results}, {"$merge": "t"}])
    assert db.t.distinct("_id", {"n": 1}) == [199]


@pytest.mark.parametrize("options", [{}, {"comment": "runAsJob"}])
@pytest.mark.parametrize("mode", ["merge", ADD])
def test_a_merge_changes_a_document_by_an_update(db, mode, options):
    db.t.insert_one({"_id": 1, "$schema": "v1", "n": 0})
    with db.t.watch() as stream:
        stage = {"$merge": {"into": "t", "whenMatched": mode}}
        db.aggregate([{"$documents": [{"_id": 1, "n": 5}]}, stage], **options)
        assert stream.next()["updateDescription"]["updatedFields"] == {"n": 5}
    assert stored(db.t) == [{"_id": 1, "$schema": "v1", "n": 5}]


@pytest.mark.parametrize("name", ["$out", "$merge"])
def test_a_pipeline_that_writes_keeps_to_the_share_of_files(make_set, name):
    members = make_set(1)
    pid = members.members[0].process.pid
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (1024, 1024))
    shop = members.client.shop
    shop.c.insert_many({"_id": n, "v": "x" * 8000} for n in range(40))
    last = {"$sum": "$v", "window": {"documents": [-40, 40]}}
    windows = {"sortBy": {"_id": 1}, "output": {f"o{n}": last for n in range(200)}}
    with pytest.raises(OperationFailure, match="too many files"):
        shop.c.aggregate([{"$setWindowFields": windows}, {name: "t"}])
    assert shop.t.count_documents({}) == 0


def test_a_new_leader_drops_no_collection_that_is_merely_named_like_an_output(make_set):
    members = make_set(1)
    names = [f"tmp.underway_out.{end}" for end in ("0.0123456789abcdef", "mine")]
    for name in names:
        members.client.shop[name].insert_one({})
    names = sorted([*names, unfinished_output(members.client.shop, 0).name])
    running_out(members.client.zoo)  # The last that a leader drops.
    members.members[0].kill()
    members.start()
    wait_until(lambda: not members.client.zoo.list_collection_names(), "the leader's clean-up")
    assert sorted(members.client.shop.list_collection_names()) == names


def test_a_restored_set_drops_an_unfinished_output(make_set, tmp_path):
    members = make_set(1)
    running_out(members.client.shop)  # In the first term, with which the restored set begins too.
    underway("backup", tmp_path / "saved", "--uri", members.uri)
    members.members[0].kill()
    restored = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", restored.members[0].dir)
    shop = restored.start().client.shop
    wait_until(lambda: not shop.list_collection_names(), "the leader's clean-up")


@pytest.mark.parametrize("clustered", [False, True])
def test_an_out_replaces_a_target_that_a_write_has_created_meanwhile(make_set, clustered):
    """KB1735 and KB1752"""
    db = make_set(3).client.shop
    if clustered:
        db.client.admin.command("setDefaultFormat", 2, clusterBy="firm")
    db.c.insert_many({"_id": n} for n in range(300))
    slow = {"$sum": {"$range": [0, {"$add": [100_000, "$_id"]}]}}

    def has_begun():
        return out.done() or any("underway_out" in name for name in db.list_collection_names())

    with ThreadPoolExecutor(1) as pool:
        out = pool.submit(db.c.aggregate, [{"$set": {"sum": slow}}, {"$out": "t"}])
        wait_until(has_begun, "the $out", interval=0.01)
        db.t.insert_one({"_id": "other"})
        out.result()
    assert db.t.count_documents({"sum": {"$gt": 0}}) == 300


@pytest.mark.parametrize(
    "stage, options",
    [("$out", {}), ("$merge", {}), ("$merge", AS_JOB)],
    ids=["out", "merge", "job"],
)
def test_the_operation_time_is_that_of_the_last_event(db, stage, options):
    """KB1755"""
    db.c.insert_one({"_id": 1})
    stop = threading.Event()

    def write_elsewhere():
        while not stop.is_set():
            db.other.insert_one({})

    with ThreadPoolExecutor(4) as pool, db.client.start_session() as session:
        writers = [pool.submit(write_elsewhere) for _ in range(4)]
        try:
            for n in range(20):
                db.c.aggregate([{"$set": {"n": n}}, {stage: "t"}], session=session, **options)
                db.mark.insert_one({})
                ours = [{"$match": {"ns.coll": {"$ne": "other"}}}]
                with db.watch(ours, start_at_operation_time=session.operation_time) as stream:
                    assert next(stream)["ns"]["coll"] != "mark"
        finally:
            stop.set()
        for writer in writers:
            writer.result()
