"""Commands as a stock driver sends them."""

import threading
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from bson import Int64
from harness import wait_until
from pymongo import InsertOne, ReturnDocument, UpdateOne, WriteConcern
from pymongo.errors import BulkWriteError, WTimeoutError
from raw_wire import Raw, ask, message
from refusals import refused

# Takes minutes over a few thousand documents, in little memory.
ENDLESS = [
    {"$lookup": {"from": "c", "as": "x", "pipeline": [
        {"$lookup": {"from": "c", "as": "y", "let": {"i": "$_id"}, "pipeline": [
            {"$match": {"$expr": {"$lt": ["$n", {"$subtract": [0, "$$i"]}]}}}]}},
        {"$match": {"$expr": {"$lt": ["$n", "$$outer"]}}}, {"$count": "n"}],
        "let": {"outer": "$_id"}}},
    {"$count": "n"},
]  # fmt: skip


def fill(collection, count):
    collection.insert_many({"_id": i, "n": i} for i in range(count))


@pytest.mark.parametrize(
    ("command", "naming"),
    [
        ({"find": "c", "nonsense": 1}, "find.nonsense"),
        ({"find": "c", "collation": {"locale": "xx"}}, "collation"),
        ({"find": "c", "tailable": True}, "tailable"),
        ({"find": "c", "min": {"a": 1}}, "min"),
        ({"find": "c", "limit": -1}, "limit"),
        ({"listIndexes": "c", "readConcern": {"level": "snapshot"}}, "snapshot"),
        ({"update": "c", "updates": [{"q": {}, "u": {}, "nonsense": 1}]}, "nonsense"),
        ({"delete": "c", "deletes": [{"q": {}, "limit": 2}]}, "limit"),
        ({"insert": "c", "documents": [{}], "writeConcern": {"w": "east"}}, "east"),
        ({"insert": "c", "documents": [{}], "writeConcern": {"w": 4}}, "4 members"),
        ({"create": "c", "capped": True}, "capped"),
        ({"create": "c", "timeseries": {"timeField": "t"}}, "time series"),
        (
            {"aggregate": "c", "pipeline": [{"$changeStream": {}}], "explain": True},
            "change streams",
        ),
        ({"createIndexes": "c", "indexes": [{"key": {"a": 1}}], "commitQuorum": 4}, "commitQuorum"),
        ({"mapReduce": "c"}, "mapReduce"),
    ],
)
def test_what_is_not_supported_is_refused_by_name(db, command, naming):
    with refused(naming=naming):
        db.command(command)
    assert db.list_collection_names() == []


def test_bulk_writes_report_each_statement(db):
    requests = [
        InsertOne({"_id": 1}),
        InsertOne({"_id": 1}),
        UpdateOne({"_id": 2}, {"$set": {"a": 1}}, True),
    ]
    with pytest.raises(BulkWriteError) as caught:
        db.c.bulk_write(requests, ordered=False)
    result = caught.value.details
    assert (result["nInserted"], result["upserted"]) == (1, [{"index": 2, "_id": 2}])
    (error,) = result["writeErrors"]
    assert (error["index"], error["code"], error["keyValue"]) == (1, 11000, {"_id": 1})
    after = db.c.find_one_and_update(
        {"_id": 2}, {"$inc": {"a": 1}}, {"_id": 0}, return_document=ReturnDocument.AFTER
    )
    assert after == {"a": 2}
    with refused():
        db.c.find_one_and_delete({"_id": 2}, {"a": 1, "b": 0})
    assert db.c.count_documents({}) == 2


def test_now_is_one_time_throughout_a_command(db):
    fill(db.c, 1000)
    db.c.bulk_write([UpdateOne({"_id": i}, [{"$set": {"at": "$$NOW"}}]) for i in range(1000)])
    assert len(db.c.distinct("at")) == 1

    fields = {f"t{i}": "$$NOW" for i in range(20_000)}  # Parsing them takes milliseconds.
    assert len(set(db.c.find_one({}, {"_id": 0, **fields}).values())) == 1
    [row] = db.c.aggregate([{"$limit": 1}, {"$project": {"_id": 0, **fields}}])
    assert len(set(row.values())) == 1

    stamp = [{"$set": {"at": "$$NOW"}}, {"$set": fields}, {"$project": {"at": 1}}]
    image = db.c.find_one_and_update({}, stamp, {"at": 1, "now": "$$NOW"}, return_document=True)
    assert image["at"] == image["now"]

    odd = {"$mod": [{"$toLong": "$$NOW"}, 2]}
    torn = {"$and": [{"$or": [{"$expr": odd}] * 5000}, {"$nor": [{"$expr": odd}] * 5000}]}
    assert db.c.find_one({"_id": 0, **torn}) is None
    assert db.c.distinct("n", {"_id": 0, **torn}) == []
    assert db.c.delete_one({"_id": 0, **torn}).deleted_count == 0


def test_a_write_concern_past_a_majority_waits_for_that_many(make_set):
    members = make_set(3)
    everyone = members.client.test.c.with_options(write_concern=WriteConcern(w=3))
    everyone.insert_one({})
    for member in members.members:
        assert ask(member, {"count": "c", "$readPreference": {"mode": "nearest"}})["n"] == 1
    members.followers()[0].kill()
    with pytest.raises(WTimeoutError):
        everyone.with_options(write_concern=WriteConcern(w=3, wtimeout=50)).insert_one({})
    assert everyone.count_documents({}) == 2


def test_a_cursor_keeps_its_snapshot_through_writes_and_a_drop(db):
    fill(db.c, 1000)
    cursor = db.c.find(batch_size=10).sort("_id")
    first = next(cursor)
    db.c.update_many({}, {"$set": {"n": -1}})
    db.c.drop()
    assert [document["n"] for document in [first, *cursor]] == list(range(1000))


def test_a_batch_ends_at_sixteen_megabytes_and_loses_nothing(db):
    db.c.insert_many({"_id": i, "text": "x" * 6_000_000} for i in range(5))
    with db.client.start_session() as session:
        assert len(db.command("find", "c", session=session)["cursor"]["firstBatch"]) == 2
    assert [document["_id"] for document in db.c.find().sort("_id")] == list(range(5))


def test_a_cursor_serves_only_its_session_and_ends_with_it(db):
    fill(db.c, 10)
    with db.client.start_session() as mine, db.client.start_session() as other:
        ids = [db.command("find", "c", batchSize=0, session=mine)["cursor"]["id"] for _ in "ab"]
        assert all(isinstance(cursor_id, Int64) and cursor_id for cursor_id in ids)
        with refused(50738):
            db.command("getMore", ids[0], collection="c", session=other)
        with refused(13):
            db.command("getMore", ids[0], collection="d", session=mine)
        killed = db.command("killCursors", "c", cursors=[ids[0], Int64(1)])
        assert (killed["cursorsKilled"], killed["cursorsNotFound"]) == ([ids[0]], [1])
        db.client.admin.command("endSessions", [mine.session_id])
        for cursor_id in ids:
            with refused(43):
                db.command("getMore", cursor_id, collection="c", session=mine)


def test_a_pinned_snapshot_reads_the_same_on_every_member(shared_set, db):
    fill(db.c, 10)
    position = db.client.admin.command("pinSnapshot")["position"]
    db.c.delete_one({})
    hashes = set()
    for member in shared_set.members:
        local = member.client[db.name]
        assert local.command("count", "c", atPosition=position)["n"] == 10
        assert local.command("validate", "c", atPosition=position)["nrecords"] == 10
        hashes.add(local.command("dbHash", atPosition=position)["md5"])
    assert len(hashes) == 1 and db.command("dbHash")["md5"] not in hashes
    with refused(239):
        db.command("count", "c", atPosition=position - 1)


def test_collections_and_their_statistics(db):
    db.command("create", "clustered", storageFormat=2, clusterBy="firm")
    fill(db.plain, 100)
    db.plain.create_index("n")
    assert db.list_collection_names(filter={"info.storageFormat": 2}) == ["clustered"]
    assert db.name in db.client.list_database_names()
    assert db.command("collStats", "clustered")["storageFormat"] == 2
    (statistics,) = db.plain.aggregate([{"$collStats": {"storageStats": {}, "count": {}}}])
    assert statistics["count"] == 100
    assert list(statistics["storageStats"]["indexSizes"]) == ["_id_", "n_1"]
    totals = db.command("dbStats")
    assert (totals["collections"], totals["objects"], totals["indexes"]) == (2, 100, 3)
    db.client.drop_database(db)
    assert db.name not in db.client.list_database_names()
    with refused(26):
        db.command("listIndexes", "plain")


def test_a_hidden_index_is_kept_and_not_used(db):
    def uses():
        db.c.find_one({"n": 3})
        (index,) = db.c.aggregate([{"$indexStats": {}}, {"$match": {"name": "n_1"}}])
        return index["accesses"]["ops"]

    fill(db.c, 100)
    db.c.create_index("n")
    assert uses() == 1
    assert db.command("collMod", "c", index={"keyPattern": {"n": 1}, "hidden": True})["hidden_new"]
    assert uses() == 0
    db.command("collMod", "c", index={"name": "n_1", "hidden": False})
    assert uses() == 1
    explained = db.command("explain", {"delete": "c", "deletes": [{"q": {"n": 3}, "limit": 1}]})
    assert "n_1" in str(explained["queryPlanner"]["winningPlan"])
    db.c.drop_indexes()
    assert list(db.c.index_information()) == ["_id_"] and db.c.count_documents({}) == 100


def operations(client, **conditions):
    return list(
        client.admin.aggregate([{"$currentOp": {"allUsers": True}}, {"$match": conditions}])
    )


def test_a_long_query_ends_at_its_time_limit_a_kill_or_a_hang_up(shared_set, db):
    fill(db.c, 3000)
    with refused(50):
        db.c.aggregate(ENDLESS, maxTimeMS=100)
    with ThreadPoolExecutor() as pool:
        query = pool.submit(db.c.aggregate, ENDLESS)
        (operation,) = wait_until(lambda: operations(db.client, ns=db.c.full_name))
        assert db.c.find_one({"_id": 7}) == {"_id": 7, "n": 7}
        db.client.admin.command("killOp", op=operation["opid"])
        with refused(11601):
            query.result()
    with Raw(shared_set.leader()) as connection:
        connection.send(
            message({"aggregate": "c", "pipeline": ENDLESS, "cursor": {}, "$db": db.name})
        )
        wait_until(lambda: operations(db.client, ns=db.c.full_name))
    wait_until(lambda: not operations(db.client, ns=db.c.full_name))


def test_a_build_outlives_its_callers_time_limit_and_can_be_joined(db):
    fill(db.c, 5000)
    request = {"createIndexes": "c", "indexes": [{"key": {"n": 1}, "name": "n_1"}]}
    job = db.command(request | {"docsPerSecond": 1, "wait": False})["jobId"]
    with refused(50):
        db.command(request | {"maxTimeMS": 100})
    (build,) = wait_until(lambda: operations(db.client, jobId=job))
    assert build["command"]["createIndexes"] == "c" and "total" in build["progress"]
    assert list(db.c.index_information()) == ["_id_"]
    db.client.admin.command("controlJob", job, action="limit", docsPerSecond=0)
    db.command(request)
    assert db.command("validate", "c")["keysPerIndex"]["n_1"] == 5000


def test_a_member_leaves_the_set_by_reconfiguration(make_set):
    members = make_set(3)
    admin, leaving = members.client.admin, members.followers()[0]
    config = admin.command("replSetGetConfig")["config"]
    with refused(103):
        admin.command("replSetReconfig", config)
    config["version"] += 1
    with refused(naming="arbiterOnly"):
        admin.command("replSetReconfig", config | {"members": [{"host": "a:1", "arbiterOnly": 1}]})
    config["members"] = [each for each in config["members"] if each["host"] != leaving.address]
    admin.command("replSetReconfig", config)
    names = {member["name"] for member in admin.command("replSetGetStatus")["members"]}
    assert names == {member.address for member in members.members if member is not leaving}


def step_down(member):
    member.client.admin.command("replSetStepDown", 60)


def restart(member):
    member.stop()
    member.start()


@pytest.mark.parametrize("hand_over", [step_down, restart])
def test_a_leader_takes_writes_after_it_tells_drivers_of_a_handover(make_set, hand_over):
    members = make_set(3)

    def write_on_the_news():
        members.wait_until_healthy()
        leader = members.leader()
        # This cannot be retried, like the write of a driver that hears the news as it sends.
        direct = leader.new_client(retryWrites=False)
        known = direct.admin.command("hello")["topologyVersion"]
        with ThreadPoolExecutor() as pool:
            handover = pool.submit(hand_over, leader)
            news = direct.admin.command("hello", topologyVersion=known, maxAwaitTimeMS=60_000)
            written = direct.test.c.insert_one({}).inserted_id
            handover.result()
        assert (news["isWritablePrimary"], news["secondary"]) == (False, True)
        return written

    # A starved test process may miss one notice.
    assert members.client.test.c.find_one(wait_until(write_on_the_news, "a write on the news"))


@pytest.mark.timed
def test_an_application_sees_no_error_while_leaders_hand_over_and_stop(make_set):
    members = make_set(3)
    counter = members.client.test.counter
    counter.insert_one({"n": 0})
    finished = threading.Event()
    done = [0] * 4

    def work(worker):
        while not finished.is_set():
            counter.update_one({}, {"$inc": {"n": 1}})
            done[worker] += 1
            assert counter.find_one()["n"] >= done[worker]

    def wait_for_progress(workers):
        # A driver retries once, so no operation may meet two handovers.
        before = list(done)
        wait_until(lambda: all(w.done() or done[i] > before[i] + 2 for i, w in enumerate(workers)))
        for worker in filter(Future.done, workers):
            worker.result()

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, index) for index in range(len(done))]
        try:
            for hand_over in [step_down, restart] * 3:
                hand_over(members.leader())
                members.wait_until_healthy()
                wait_for_progress(workers)
        finally:
            finished.set()
    assert sum(done) == counter.find_one()["n"]
