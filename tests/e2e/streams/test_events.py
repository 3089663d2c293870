"""What a change stream says of each kind of change."""

import datetime
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo import UpdateOne
from pymongo.errors import OperationFailure
from refusals import refused
from stream_tools import RandomWrites, contents, replay, take, take_through

IMAGES = {"changeStreamPreAndPostImages": {"enabled": True}}
BOTH = {"full_document": "whenAvailable", "full_document_before_change": "whenAvailable"}


def events_so_far(db, stream):
    db.marks.insert_one({"_id": "end"})
    return take_through(stream, "end")


def kinds(events):
    return [event["operationType"] for event in events]


@pytest.mark.parametrize("seed", [1, 2])
def test_the_events_of_random_writes_rebuild_every_document(db, seed):
    db.create_collection("a", **IMAGES)
    with db.watch(**BOTH) as stream:
        RandomWrites(db, seed).run(150)
        events = events_so_far(db, stream)
    assert replay(events) == contents(db, "ab")
    assert set(kinds(events)) == {"insert", "update", "replace", "delete"}
    tokens = [event["_id"]["_data"] for event in events]
    assert tokens == sorted(set(tokens))
    for event in events:
        time = event["clusterTime"]
        assert event["_id"]["_data"].startswith(f"82{time.time:08X}{time.inc:08X}")
        has_image = event["ns"]["coll"] == "a" and event["operationType"] != "insert"
        assert (event.get("fullDocumentBeforeChange") is not None) == has_image


def test_a_transaction_gives_each_of_its_writes_in_order_at_one_time(db):
    with db.watch() as stream, db.client.start_session() as session:
        with session.start_transaction():
            db.b.insert_one({"_id": 2}, session=session)
            db.a.insert_one({"_id": 1}, session=session)
            db.other.insert_one({})
            db.b.update_one({}, {"$set": {"x": 1}}, session=session)
            db.a.delete_one({}, session=session)
        other, *events = take(stream, 5)
        assert kinds(events) == ["insert", "insert", "update", "delete"]
        assert [event["ns"]["coll"] for event in events] == list("baba")
        shared = {(e["clusterTime"], e["lsid"]["id"], e["txnNumber"]) for e in events}
        assert shared == {
            (session.operation_time, session.session_id["id"], events[0]["txnNumber"])
        }
        assert "lsid" not in other


@pytest.mark.parametrize("options", [{}, IMAGES])
def test_large_documents_are_described_whether_patched_or_in_pieces(db, options):
    c = db.create_collection("c", **options)
    large = {"_id": 1, "n": 0, "list": list(range(30_000)), "text": "x" * 700_000}
    with db.watch(**BOTH) as stream:
        c.insert_one(large)
        for update in ({"$inc": {"n": 1}}, {"$addToSet": {"list": -1}}, {"$pop": {"list": -1}}):
            c.update_one({"_id": 1}, update)
        c.replace_one({"_id": 1}, c.find_one() | {"n": 7})
        c.insert_one({"_id": 2})
        changes = [(2, "a"), (2, "b"), (2, "c" * 700_000)]
        c.bulk_write([UpdateOne({"_id": key}, {"$set": {"text": text}}) for key, text in changes])
        with db.client.start_session() as session, session.start_transaction():
            for _ in range(2):
                c.update_many({}, {"$inc": {"n": 1}}, session=session)
        events = events_so_far(db, stream)
    assert kinds(events) == ["insert", *["update"] * 3, "replace", "insert", *["update"] * 7]
    assert replay(events) == contents(db, "c")


def test_a_large_statement_among_other_writes_gives_each_document_once(db):
    with db.watch() as stream, ThreadPoolExecutor() as pool:
        db.c.insert_many({"_id": i, "round": 0, "hits": 0, "text": "x" * 500} for i in range(4000))
        rounds = pool.submit(lambda: [db.c.update_many({}, {"$inc": {"round": 1}}) for _ in "123"])
        hits = 0
        while not rounds.done():
            hits += db.c.update_one({"_id": hits * 7 % 4000}, {"$inc": {"hits": 1}}).modified_count
        events = events_so_far(db, stream)
    assert len(events) == 4 * 4000 + hits
    assert replay(events) == contents(db, "c")
    for middle in (5000, 11000):
        with db.watch(resume_after=events[middle]["_id"]) as resumed:
            assert take_through(resumed, "end") == events[middle + 1 :]


def test_a_statement_that_runs_as_a_job_and_expiry_give_events_too(make_set):
    db = make_set(1, flags=["--atomic-write-mb", 1]).client.shop
    with db.watch() as stream:
        db.c.insert_many({"_id": i, "text": "x" * 1000} for i in range(2000))
        old = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
        db.c.update_many({}, {"$set": {"at": old}}, comment="runAsJob")
        db.c.create_index("at", expireAfterSeconds=1)
        events = take(stream, 6000)
    assert kinds(events) == ["insert"] * 2000 + ["update"] * 2000 + ["delete"] * 2000
    assert replay(events) == {}


def test_a_lookup_reads_the_document_as_it_is_now(db):
    db.c.insert_many([{"_id": 1}, {"_id": 2}])
    with db.c.watch(full_document="updateLookup") as stream:
        db.c.update_many({}, {"$set": {"n": 1}})
        db.c.replace_one({"_id": 1}, {"n": 2})
        db.c.delete_one({"_id": 2})
        assert [e["fullDocument"] for e in take(stream, 2)] == [{"_id": 1, "n": 2}, None]


def test_images_are_kept_only_while_the_collection_asks(db):
    db.c.insert_one({"_id": 1})
    db.command("collMod", "c", **IMAGES)
    assert db.c.options() == IMAGES
    with db.c.watch(full_document="required") as stream:
        db.c.update_one({}, {"$inc": {"n": 1}})
        db.command("collMod", "c", changeStreamPreAndPostImages={"enabled": False})
        db.c.update_one({}, {"$inc": {"n": 1}})
        assert next(stream)["fullDocument"] == {"_id": 1, "n": 1}
        with pytest.raises(OperationFailure, match="post-image was not found") as failure:
            next(stream)
    assert (failure.value.code, db.c.options()) == (47, {})


def test_expanded_events_tell_of_collections_and_indexes(db):
    with db.watch(show_expanded_events=True) as expanded, db.watch() as plain:
        db.c.create_index("n", unique=True)
        uuid = next(db.list_collections())["info"]["uuid"]
        db.command("collMod", "c", index={"name": "n_1", "hidden": True})
        db.c.drop_index("n_1")
        db.client.drop_database(db)
        assert kinds(plain) == ["drop", "dropDatabase", "invalidate"]
        events = list(expanded)
    assert kinds(events)[:5] == ["create", "createIndexes", "modify", "dropIndexes", "drop"]
    assert {event["collectionUUID"] for event in events[:5]} == {uuid}
    index = {"v": 2, "key": {"n": 1}, "name": "n_1", "unique": True}
    assert events[1]["operationDescription"] == {"indexes": [index]}
    assert events[2]["operationDescription"] == {"index": {"name": "n_1", "hidden": True}}
    assert events[2]["stateBeforeChange"]["indexOptions"] == {"hidden": False}


def test_a_rename_ends_the_streams_of_both_names(db):
    db.a.insert_one({})
    db.b.insert_one({})
    with db.a.watch() as source, db.b.watch() as target, db.watch() as both:
        db.a.rename("b", dropTarget=True)
        db.b.insert_one({})
        assert kinds(source) == kinds(target) == ["rename", "invalidate"]
        rename, insert = take(both, 2)
    assert rename["to"] == insert["ns"] == {"db": db.name, "coll": "b"}


def test_a_stream_of_the_set_sees_a_rename_out_of_admin(db):
    admin, moved = db.client.admin, {"db": db.name, "coll": "moved"}
    admin.moved.insert_one({})
    with db.client.watch([{"$match": {"$or": [{"to": moved}, {"ns": moved}]}}]) as stream:
        admin.command("renameCollection", "admin.moved", to=f"{db.name}.moved")
        db.moved.insert_one({})
        assert next(stream)["operationType"] == "rename"


def test_an_event_past_the_limit_fails_unless_it_is_split(db):
    c = db.create_collection("c", **IMAGES)
    c.insert_one({"_id": 1, "text": "a" * 9_000_000})
    split = [{"$changeStreamSplitLargeEvent": {}}]
    with c.watch(**BOTH) as whole, c.watch(split, **BOTH) as stream:
        c.update_one({}, {"$set": {"text": "b" * 9_000_000}})
        with pytest.raises(OperationFailure) as failure:
            next(whole)
        fragments = take(stream, 3)
    assert failure.value.code == 10334
    assert [each["splitEvent"] for each in fragments] == [
        {"fragment": n, "of": 3} for n in (1, 2, 3)
    ]
    assert fragments[2]["fullDocumentBeforeChange"]["text"][0] == "a"
    with c.watch(split, resume_after=fragments[0]["_id"], **BOTH) as resumed:
        assert [each["_id"] for each in take(resumed, 2)] == [each["_id"] for each in fragments[1:]]


FILTERS = [
    {"fullDocument.n": 2.0},
    {"fullDocument.lines.n": {"$in": [1, 7]}},
    {"fullDocument.list": [1, 2, 3], "operationType": "insert"},
    {"fullDocument.map.0": 1},
    {"fullDocument.n": None},
    {"documentKey._id": {"$in": [1, 3]}, "ns.coll": "a"},
    {"ns.coll": "b"},
    {"operationType": {"$in": ["delete", "replace"]}},
    {"updateDescription.updatedFields.n": {"$exists": True}},
]


@pytest.mark.parametrize("full_document", [None, "updateLookup", "whenAvailable"])
def test_a_filter_gives_the_events_that_a_query_finds_among_all(db, full_document):
    db.create_collection("a", **IMAGES)
    start = db.command("insert", "b", documents=[{"_id": -1, "lines": [], "list": []}])
    RandomWrites(db, 3).run(80)
    db.marks.insert_one({"_id": "end"})
    options = {"full_document": full_document, "start_at_operation_time": start["operationTime"]}
    with db.watch(**options) as stream:
        saved = db.client[db.name + "_events"].all
        saved.insert_many(take_through(stream, "end"))
    for match in FILTERS:
        expected = list(saved.find(match).sort("_id"))
        with db.watch([{"$match": match}], **options) as stream:
            assert expected and take(stream, len(expected)) == expected, match


def test_an_image_is_required_only_of_events_that_the_filter_might_pass(db):
    db.create_collection("kept", changeStreamPreAndPostImages={"enabled": True})

    def watch(condition):
        return db.watch([{"$match": condition}], full_document_before_change="required")

    for collection in (db.other, db.kept):
        collection.insert_one({"n": 0})
    by_name = watch({"ns.coll": {"$regex": "^kept"}, "fullDocumentBeforeChange.n": 0})
    by_image = watch({"$or": [{"ns.coll": "kept"}, {"fullDocumentBeforeChange.n": 0}]})
    for collection in (db.other, db.kept):
        collection.update_one({}, {"$inc": {"n": 1}})
    with by_name, by_image:
        assert next(by_name)["ns"]["coll"] == "kept"
        with refused(47):
            next(by_image)


def test_a_transaction_that_began_before_images_were_kept_has_them(db):
    db.c.insert_one({"_id": 1, "total": 10})

    def work(session):
        db.c.find_one(session=session)
        db.command("collMod", "c", changeStreamPreAndPostImages={"enabled": True})
        db.c.update_one({}, {"$set": {"total": 20}}, session=session)

    stream = db.c.watch(full_document_before_change="whenAvailable")
    with stream, db.client.start_session() as session:
        session.with_transaction(work)
        assert stream.next()["fullDocumentBeforeChange"] == {"_id": 1, "total": 10}


def test_a_lookup_finds_an_id_that_the_default_collation_makes_equal(db):
    """KB1757"""
    users = db.create_collection("users", collation={"locale": "en", "strength": 2})
    users.insert_many([{"_id": "ann"}, {"_id": "bo"}, {"_id": "bob"}])
    with users.watch() as stream:
        before = stream.resume_token
    for name in ("ann", "bo"):
        users.update_one({"_id": name}, {"$set": {"n": 1}})
        users.delete_one({"_id": name})
    users.insert_one({"_id": "Ann"})
    updates = [{"$match": {"operationType": "update"}}]
    with users.watch(updates, resume_after=before, full_document="updateLookup") as stream:
        assert [event["fullDocument"] for event in take(stream, 2)] == [{"_id": "Ann"}, None]
