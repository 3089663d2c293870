"""`underway mirror` of whole databases: from MongoDB, between Underway sets, and back."""

import datetime
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from bson import Binary, Code, Decimal128, Int64, MaxKey, MinKey, ObjectId, Timestamp
from harness import TIMEOUT, underway, wait_until
from job_tools import Job
from locked_set import ROOT, key_flags, make_locked_set, root_uri
from mirror_tools import BLOCKED, assert_equal, contents, documents, traffic
from mongodb import SHELL, MongoSet
from refusals import refused
from replica_tools import running_out

WITH_FAIL_POINTS = ["--setParameter", "enableTestCommands=1"]
LONG_AGO = datetime.datetime(2000, 1, 1)
ODD_IDS = [
    *(MinKey(), None, float("nan"), float("-inf"), Int64(2**60), Decimal128("-0.5"), "", "é"),
    *({}, {"a": [1, {"b": None}]}, Binary(b"x", 0), Binary(bytes(16), 4), ObjectId(), False, True),
    *(LONG_AGO, Timestamp(1, 2), Code("f"), MaxKey()),
]


@pytest.fixture(params=["mongodb", "underway"])
def source(request, make_set):
    return make_set(1, kind=MongoSet) if request.param == "mongodb" else make_set(1, name="old")


@pytest.fixture
def target(make_set):
    return make_set(1, name="new")


def fill(collection, count):
    collection.insert_many(
        {"_id": n, "n": n, "b": 0, "l": [[1, 2], {"0": 3}]} for n in range(count)
    )


def churn(collection, count):
    """Updates whose descriptions mislead, among inserts and deletes."""

    def step(chance):
        one, value = {"_id": chance.randrange(count)}, chance.randrange(9)
        if value == 0:
            return collection.delete_one(one)
        if value == 1:
            return collection.replace_one(one, {"b": 1.0, "a": None, "l": [1, 2, 3]}, upsert=True)
        updates = [
            {"$set": {"a.b": value}},
            {"$set": {"z": value, "l.1.0": value}},
            {"$unset": {"a": 1}},
            {"$rename": {"b": "a"}},
            {"$inc": {"b": Int64(1)}},
            {"$push": {"l": "x" * 200}},
            [{"$set": {"l": {"$slice": [{"$ifNull": ["$l", []]}, value]}}}],
            [{"$replaceWith": {"$mergeObjects": [{"_id": "$_id", "z": 0}, "$$ROOT"]}}],
        ]
        return collection.update_one(one, chance.choice(updates))

    return step


NOT_VIABLE = [28]


def test_everything_is_copied_byte_for_byte_and_has_one_writer(source, target, make_mirror):
    db = source.client.shop
    db.ids.insert_many({"_id": each} for each in ODD_IDS)
    odd = [
        {"_id": 1, "$a": 1, "b.c": -0.0, "t": Timestamp(0, 0)},
        {"_id": 2, "x": "x" * 16_700_000},
    ]
    for document in odd:
        db.command("insert", "odd", documents=[document], bypassEmptyTsReplacement=True)
    fill(db.invoices, 5000)
    db.command("collMod", "invoices", validator={"n": {"$gte": 10}}, validationLevel="moderate")
    db.create_collection("empty", changeStreamPreAndPostImages={"enabled": True})
    db.command("create", "large", viewOn="invoices", pipeline=[{"$match": {"n": {"$gt": 9}}}])
    db.invoices.create_index("n", unique=True)
    db.invoices.create_index("n", name="twin")
    db.invoices.create_index([("b", -1), "n"], unique=True, hidden=True)
    db.invoices.create_index("at", expireAfterSeconds=60, partialFilterExpression={"n": 1})
    source.client.second.c.insert_one({})
    target.client.own.c.insert_one({})

    mirror = make_mirror(source, target).start().following()
    assert "unique" not in target.client.shop.invoices.index_information()["b_-1_n_1"]
    with refused(BLOCKED):
        target.client.shop.invoices.insert_one({"n": 10_000})
    target.client.own.c.insert_one({})
    db.ids.update_many({}, {"$set": {"changed": True}})
    db.odd.update_many({}, {"$set": {"changed": True}})
    db.invoices.delete_one({"_id": 20})
    db.invoices.insert_one({"_id": 20.0, "n": 20})
    mirror.finish()

    assert_equal(mirror)
    assert_equal(mirror, "second")
    assert target.client.own.c.count_documents({}) == 2
    with refused(BLOCKED):
        db.invoices.delete_one({})
    with refused(11000):
        target.client.shop.invoices.insert_one({"n": 11})
    target.client.shop.invoices.insert_one({"n": 10_000})
    assert mirror.start().exit_code() == 0
    assert mirror.try_finish().returncode == 0
    assert "has finished" in mirror.command("abort", check=False).stderr
    assert target.client.shop.invoices.count_documents({}) == 5001


def test_text_indexes_are_carried_there_and_back(source, target, make_mirror):
    def found(members, name):
        query = {"firm": 1, "$text": {"$search": "Haus"}}
        return list(members.client.shop[name].find(query, {"score": {"$meta": "textScore"}}))

    for name, old, new in [("there", source, target), ("back", target, source)]:
        collection = old.client.shop[name]
        collection.insert_one({"firm": 1, "memo": "zwei Häuser"})
        options = {"weights": {"memo": 4}, "default_language": "german"}
        collection.create_index([("firm", 1), ("$**", "text"), ("due", -1)], **options)
        mirror = make_mirror(old, new).start().following()
        mirror.finish()
        assert new.client.shop[name].index_information() == collection.index_information()
        assert found(new, name) == found(old, name) != []


def test_check_lists_every_obstacle_at_once_and_run_copies_nothing(make_set, target, make_mirror):
    source = make_set(1, kind=MongoSet)
    db = source.client.shop
    db.create_collection("log", capped=True, size=4096)
    db.create_collection("series", timeseries={"timeField": "at"})
    db.command("create", "redacted", viewOn="c", pipeline=[{"$redact": "$$KEEP"}])
    db.c.create_index([("place", "2dsphere")])
    db.c.create_index([("firm", "hashed")])
    db.c.create_index("fine")
    db.taken.insert_one({})
    target.client.shop.taken.insert_one({})
    source.client.admin.command("createUser", "watcher", pwd="x", roles=["hostManager"])
    before = contents(target.client.shop)

    mirror = make_mirror(source, target)
    result = mirror.command("check", "--json", check=False)
    obstacles = json.loads(result.stdout)["obstacles"]
    assert result.returncode == 1
    assert all(each["remedy"] for each in obstacles)
    text = "\n".join(each["problem"] for each in obstacles)
    for name in ("capped", "time series", "$redact", "place_2dsphere", "firm_hashed"):
        assert name in text
    assert "shop.taken" in text and "hostManager" in text and "fine" not in text
    assert mirror.start().exit_code() == 1
    assert "place_2dsphere" in mirror.log()
    assert contents(target.client.shop) == before
    assert target.client.admin.list_collection_names() == []


def test_a_mirror_that_is_killed_again_and_again_under_writes(source, target, make_mirror):
    db = source.client.shop
    fill(db.c, 6000)
    kinds = (str, float, lambda n: {"n": n}, lambda n: ObjectId())
    db.mixed.insert_many({"_id": kind(n)} for n in range(1500) for kind in kinds)
    db.mixed.insert_many({"_id": each} for each in ODD_IDS)
    fill(db.ledger, 1000)

    def large_transaction(_):
        with source.client.start_session() as session:
            session.with_transaction(
                lambda _: db.ledger.update_many({}, {"$inc": {"b": 1}}, session=session)
            )
        time.sleep(0.3)

    def touch_odd_id(chance):
        db.mixed.update_one({"_id": chance.choice(ODD_IDS)}, {"$inc": {"n": 1}})

    mirror = make_mirror(source, target, "--db", "shop")
    with traffic(churn(db.c, 6000), large_transaction, touch_odd_id, tolerated=NOT_VIABLE):
        for round in range(5):
            mirror.start("--docs-per-second", 2000)
            mirror.wait_until(lambda: mirror.status().get("running"))
            time.sleep(0.3 + 0.2 * round)
            mirror.kill()
        mirror.start().following().finish()
    assert_equal(mirror)


@pytest.mark.parametrize("kinds", [(MongoSet, None), (None, MongoSet)], ids=["in", "out"])
def test_no_write_is_lost_or_doubled_when_both_leaders_die(kinds, make_set, make_mirror):
    source, target = (
        make_set(3, name=name, **({"kind": kind} if kind else {}))
        for name, kind in zip(("old", "new"), kinds, strict=True)
    )
    db = source.client.shop
    fill(db.c, 8000)
    acknowledged = []

    def append(chance):
        value = chance.getrandbits(60)
        db.lists.update_one({"_id": value % 50}, {"$push": {"l": value}}, upsert=True)
        acknowledged.append(value)

    def kill_leaders():
        for leader in [source.leader(), target.leader()]:
            leader.kill()
            leader.set.leader()
            leader.start()

    mirror = make_mirror(source, target)
    failover = [91, 189, 262, 11602]
    with traffic(churn(db.c, 8000), append, tolerated=NOT_VIABLE + failover):
        mirror.start("--docs-per-second", 3000).wait_until(lambda: mirror.status().get("done"))
        kill_leaders()
        mirror.following()
        source.wait_until_healthy()
        target.wait_until_healthy()
        with ThreadPoolExecutor(1) as pool:
            finish = pool.submit(mirror.finish)
            wait_until(lambda: finish.done() or mirror.status().get("activity") == "comparing")
            kill_leaders()
            finish.result()
    assert_equal(mirror)
    stored = [value for each in target.client.shop.lists.find() for value in each["l"]]
    assert len(stored) == len(set(stored))
    assert acknowledged and set(acknowledged) <= set(stored)


def test_drops_renames_and_index_changes_are_followed(source, target, make_mirror):
    client, db = source.client, source.client.shop
    names = ["a", "b", "c"]
    for name in names:
        fill(db[name], 2500)

    def write(chance):
        where = client[chance.choice(["shop", "shop", "aside"])][chance.choice(names)]
        where.update_one({"_id": chance.randrange(2500)}, {"$inc": {"b": 1}}, upsert=True)

    def redefine(chance):
        one, other = chance.sample(names, 2)
        field = chance.choice("nb")

        def rename(old, new):
            client.admin.command("renameCollection", old, to=new, dropTarget=True)

        def swap():
            for old, new in ((one, "spare"), (other, one), ("spare", other)):
                rename(f"shop.{old}", f"shop.{new}")

        def leave_and_return():
            rename(f"shop.{one}", f"aside.{one}")
            client.aside[one].insert_one({})
            rename(f"aside.{one}", f"shop.{one}")

        index = {"name": f"{field}_1", "hidden": chance.random() < 0.5}
        chance.choice(
            [
                swap,
                swap,
                leave_and_return,
                lambda: db[one].aggregate([{"$limit": 900}, {"$out": other}]),
                lambda: rename(f"shop.{one}", f"shop.{other}"),
                lambda: (db[one].drop(), db[one].insert_many({} for _ in range(300))),
                lambda: db[one].create_index(field, unique=field == "n", sparse=True),
                lambda: db[one].create_index(field, expireAfterSeconds=chance.randrange(99)),
                lambda: db[one].drop_index(f"{field}_1"),
                lambda: db.command("collMod", one, index=index),
                lambda: db.command("collMod", one, validator={"v": {"$ne": chance.random()}}),
                lambda: (db.view.drop(), db.command("create", "view", viewOn=one)),
            ]
        )()
        time.sleep(0.03)

    mirror = make_mirror(source, target, "--db", "shop", "--accept", "blocking-others")
    with traffic(write, redefine, tolerated=[26, 27, 85, 86, 175]):
        mirror.start("--docs-per-second", 5000).wait_until(lambda: mirror.status().get("running"))
        time.sleep(2)
        mirror.kill()
        time.sleep(0.5)
        mirror.start()
        time.sleep(2)
    mirror.finish()
    assert_equal(mirror)


def test_a_dropped_database_is_followed(source, target, make_mirror):
    fill(source.client.shop.old, 10)
    mirror = make_mirror(source, target, "--db", "shop").start().following()
    source.client.drop_database("shop")
    fill(source.client.shop.new, 10)
    mirror.wait_until(lambda: target.client.shop.new.count_documents({}) == 10)
    source.client.shop.new.delete_one({})
    mirror.finish()
    assert "history" not in mirror.log()
    assert_equal(mirror)


def test_the_way_back_needs_no_second_copy_and_outlasts_swapped_keys(source, target, make_mirror):
    fill(source.client.shop.c, 20)
    fill(source.client.shop.still, 5000)
    source.client.shop.c.create_index("n", unique=True)
    source.client.shop.c.create_index("at", expireAfterSeconds=5)

    def swapper(client):
        def swap(session, ids):
            c = client.shop.c
            first, second = (c.find_one(each, session=session)["n"] for each in ids)
            for each, n in ((ids[0], -1), (ids[1], first), (ids[0], second)):
                c.update_one({"_id": each}, {"$set": {"n": n}}, session=session)

        def step(chance):
            with client.start_session() as session:
                session.with_transaction(lambda _: swap(session, chance.sample(range(20), 2)))

        return step

    for trip, (here, there) in enumerate([(source, target), (target, source), (source, target)]):
        here.client.shop.still.delete_one({})
        here.client.shop[f"trip{trip}"].insert_one({})
        mirror = make_mirror(here, there)
        with traffic(swapper(here.client)):
            if trip > 0:
                mirror.start("--docs-per-second", 10).following().stop()
                assert "needs no second copy" in mirror.log()
                with refused(BLOCKED):
                    there.client.shop.c.insert_one({})
            mirror.start().following().finish()
        assert_equal(mirror)


def test_nothing_expires_in_the_target_before_the_finish(source, make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet, name="first"), source
    old.client.admin.command("setParameter", ttlMonitorEnabled=False)
    old.client.shop.c.create_index("at", expireAfterSeconds=0)
    old.client.shop.c.insert_one({"at": LONG_AGO})
    new.client.own.c.create_index("at", expireAfterSeconds=0)
    mirror = make_mirror(old, new).start().following()
    for _ in range(2):
        new.client.own.c.insert_one({"at": LONG_AGO})
        wait_until(lambda: new.client.own.c.count_documents({}) == 0)
    assert new.client.shop.c.count_documents({}) == 1
    mirror.finish()
    wait_until(lambda: new.client.shop.c.count_documents({}) == 0)


def test_a_deposed_mirror_that_wakes_changes_nothing(source, make_set, make_mirror):
    old, new = make_set(1, name="first"), source
    fill(old.client.shop.c, 200)
    mirror = make_mirror(old, new)
    with traffic(churn(old.client.shop.c, 200), tolerated=NOT_VIABLE):
        deposed = mirror.start().following().process
        deposed.send_signal(signal.SIGSTOP)
        mirror.start().finish()
    new.client.shop.c.update_many({}, {"$set": {"later": True}})
    new.client.shop.create_collection("later")
    expected = contents(new.client.shop)
    deposed.send_signal(signal.SIGCONT)
    assert deposed.wait(TIMEOUT) == 1
    assert "taken this mirror over" in mirror.log()
    assert contents(new.client.shop) == expected


def test_mongodb_refuses_the_next_write_of_each_of_a_deposed_mirrors_sessions(
    make_set, make_mirror
):
    source, target = make_set(1), make_set(1, kind=MongoSet)
    fill(source.client.shop.c, 10)
    mirror = make_mirror(source, target).start().following()
    mirror.process.send_signal(signal.SIGSTOP)
    used = list(target.client.config.transactions.find({"txnNum": {"$gt": 2**40}}))
    assert len(used) == 9
    mirror.start().finish()
    for each in used:
        with target.new_client() as client, client.start_session() as session, refused(225):
            session.session_id["id"] = each["_id"]["id"]
            number = Int64(each["txnNum"] + 100)
            client.shop.command("insert", "c", documents=[{}], txnNumber=number, session=session)


def test_a_number_of_another_type_fails_the_finish_and_is_mended(make_set, make_mirror):
    source, target = make_set(1), make_set(1, kind=MongoSet)
    fill(source.client.shop.c, 100)
    mirror = make_mirror(source, target).start().following()
    target.client.shop.c.update_one({"_id": 5}, {"$set": {"n": 5.0}})
    target.client.shop.c.delete_one({"_id": 6})
    target.client.shop.c.insert_one({"_id": "extra"})
    result = mirror.try_finish()
    assert result.returncode == 1
    assert "differed in 3 document" in result.stderr
    source.client.shop.c.insert_one({})
    mirror.finish()
    assert_equal(mirror)


def test_a_mirror_whose_history_is_gone_says_so_and_recovers(make_set, target, make_mirror):
    source = make_set(1, ["--oplogSize", "1", "--syncdelay", "1"], kind=MongoSet)
    db = source.client.shop
    fill(db.c, 100)
    mirror = make_mirror(source, target, "--db", "shop").start().following()
    mirror.stop()
    db.c.delete_one({"_id": 1})
    last = db.command("update", "c", updates=[{"q": {"_id": 2}, "u": {"n": 0}}])["operationTime"]

    def is_gone():
        source.client.filler.c.insert_many({"x": "x" * 100_000} for _ in range(5))
        return source.client.local["oplog.rs"].find_one()["ts"] > last

    wait_until(is_gone)
    mirror.flags += ["--accept", "blocking-others"]
    mirror.start().wait_until(lambda: "no longer has the history" in mirror.log()).finish()
    assert_equal(mirror)


def test_the_copy_outlives_a_source_that_comes_back_empty(source, target, make_mirror):
    fill(source.client.shop.c, 100)
    source.client.shop.c.create_index("n")
    mirror = make_mirror(source, target).start().following()
    expected = contents(source.client.shop)
    source.kill_all()
    source.members[0].wipe()
    source.members[0].clear_mark()
    source.initiated = False
    source.start()
    assert mirror.exit_code() == 1
    assert "another set now answers" in mirror.log()
    assert contents(target.client.shop) == expected


def test_an_abort_during_the_pause_releases_the_source(make_set, target, make_mirror):
    source = make_set(1, kind=MongoSet)
    db = source.client.shop
    fill(db.c, 10)
    mirror = make_mirror(source, target).start().following()
    waiting = {"command.setUserWriteBlockMode": 1}
    with ThreadPoolExecutor(1) as pool, source.client.start_session() as session:
        # MongoDB's block waits for an open transaction.
        with session.start_transaction():
            db.c.insert_one({"_id": "last"}, session=session)
            finish = pool.submit(mirror.try_finish)
            wait_until(lambda: source.client.admin.command("currentOp", **waiting)["inprog"])
            mirror.process.send_signal(signal.SIGSTOP)
        status = source.client.admin.command
        wait_until(lambda: status("serverStatus")["repl"]["userWriteBlockMode"] == 2)
        mirror.command("abort")
        assert finish.result().returncode == 1
    db.c.insert_one({"_id": "after"})
    mirror.process.send_signal(signal.SIGCONT)
    assert mirror.exit_code() == 1
    assert mirror.status()["phase"] == "aborted"
    with refused(BLOCKED):
        target.client.shop.c.insert_one({})
    db.c.insert_one({})
    mirror.start().following().finish()
    assert_equal(mirror)


@pytest.mark.parametrize("fate", [signal.SIGTERM, signal.SIGKILL, None], ids=str)
def test_a_failed_finish_calls_off_a_block_that_mongodb_has_yet_to_set(
    make_set, target, make_mirror, fate
):
    source = make_set(1, kind=MongoSet)
    db = source.client.shop
    fill(db.c, 10)
    mirror = make_mirror(source, target).start().following()

    def pending():
        return source.client.admin.command("currentOp", **{"command.global": True})["inprog"]

    with ThreadPoolExecutor(1) as pool, source.client.start_session() as session:
        session.start_transaction()
        db.c.insert_one({"_id": "held"}, session=session)
        finish = pool.submit(mirror.command, "finish", "--max-pause-seconds", 5, check=False)
        wait_until(pending)
        if fate:
            mirror.process.send_signal(fate)
        assert "the source goes on" in finish.result().stderr
        assert not pending()
        db.c.insert_one({"_id": "beside the transaction"})
        session.commit_transaction()
    db.c.insert_one({"_id": "after it"})
    if fate:
        mirror.exit_code()
        mirror.start().following()
    mirror.finish()
    assert_equal(mirror)


def test_a_failed_finish_waits_for_a_block_that_mongodb_is_recording(make_set, target, make_mirror):
    source = make_set(1, WITH_FAIL_POINTS, kind=MongoSet)
    command = source.client.admin.command
    fill(source.client.shop.c, 10)
    mirror = make_mirror(source, target).start().following()
    point, record = "hangAfterCollectionInserts", "user_writes_critical_sections"
    command("configureFailPoint", point, mode="alwaysOn", data={"collectionNS": f"config.{record}"})

    def recording():
        return command("currentOp", **{"command.insert": record})["inprog"]

    with ThreadPoolExecutor(1) as pool:
        finish = pool.submit(mirror.command, "finish", "--max-pause-seconds", 5, check=False)
        wait_until(recording)
        mirror.kill()
        wait_until(lambda: finish.done() or all(each.get("killPending") for each in recording()))
        command("configureFailPoint", point, mode="off")
        assert "the source goes on" in finish.result().stderr
    source.client.shop.c.insert_one({})


@pytest.mark.parametrize("kind", ["mongodb", "underway"])
def test_a_build_that_outlives_its_run_and_its_original_is_dropped(make_set, make_mirror, kind):
    source = make_set(1, name="old")
    if kind == "mongodb":
        target = make_set(1, WITH_FAIL_POINTS, kind=MongoSet)
    else:
        target = make_set(1, name="new")
    fill(source.client.shop.c, 3000)
    mirror = make_mirror(source, target).start().following()
    mirror.kill()
    # As that run would have asked for it.
    index = {"key": {"at": 1}, "name": "mistake", "expireAfterSeconds": 0}
    admin, shop = target.client.admin, target.client.shop
    with ThreadPoolExecutor(2) as pool:
        if kind == "mongodb":
            point = "hangAfterStartingIndexBuild"
            admin.command("configureFailPoint", point, mode="alwaysOn")
            pool.submit(shop.command, "createIndexes", "c", indexes=[index])
            wait_until(lambda: "mistake" in shop.c.index_information())
        else:
            [block] = admin.command("listWriteBlocks")["cursor"]["firstBatch"]
            comment = {"writeBlockPass": f"{block['name']}/{block['epoch']}"}
            reply = shop.command(
                "createIndexes", "c", indexes=[index], wait=False, docsPerSecond=1, comment=comment
            )
        finish = pool.submit(mirror.start().finish)
        finished_early = wait([finish], timeout=3).done
        if kind == "mongodb":
            admin.command("configureFailPoint", point, mode="off")
        else:
            Job(target, reply["jobId"]).limit(0)
        finish.result()
    assert not finished_early
    assert_equal(mirror)


def test_a_discarded_mirror_leaves_the_target_as_it_was(make_set, target, make_mirror):
    source = make_set(1)
    fill(source.client.shop.c, 10)
    target.client.shop.own.insert_one({})
    before = contents(target.client.shop)
    mirror = make_mirror(source, target).start().following()
    other = make_mirror(source, target, "--db", "other").start()
    assert other.exit_code() == 1 and "unfinished mirror" in other.log()
    mirror.command("abort", "--discard")
    assert mirror.exit_code() == 1
    assert contents(target.client.shop) == before
    for each in (source, target):
        each.client.shop.c.insert_one({})


def test_users_move_with_their_passwords_and_none_is_printed(make_set, make_mirror, tmp_path):
    target = make_locked_set(make_set, tmp_path, 1)
    source = make_set(1, ["--keyFile", key_flags(tmp_path / "mongo-key")[1]], kind=MongoSet)
    source.new_client().admin.command("createUser", "root", pwd="old-secret", roles=["root"])
    source.client_options |= SHELL | {"username": "root", "password": "old-secret"}
    uris = (source.uri.replace("://", "://root:old-secret@"), root_uri(target))
    db = source.client.shop
    for name in ("app", "gone"):
        db.command("createUser", name, pwd="first-secret", roles=["readWrite"])
    fill(db.c, 10)

    def as_app(members, password):
        return members.new_client(username="app", password=password, authSource="shop").shop

    mirror = make_mirror(source, target, uris=uris).start().following()
    db.command("updateUser", "app", pwd="second-secret")
    db.command("dropUser", "gone")
    mirror.finish()
    with refused(BLOCKED):
        as_app(source, "second-secret").c.insert_one({})
    as_app(target, "second-secret").c.insert_one({})
    assert [each["user"] for each in target.client.shop.command("usersInfo")["users"]] == ["app"]

    target.client.shop.command("updateUser", "app", pwd="third-secret", roles=["admin"])
    back = make_mirror(target, source, uris=uris[::-1]).start().following()
    back.finish()
    assert_equal(back)
    as_app(source, "third-secret").c.insert_one({})
    assert "secret" not in mirror.log() + back.log()
    assert ROOT["password"] not in mirror.log() + back.log()


def test_bad_requests_get_a_clear_error(make_set, target, make_mirror):
    mirror = make_mirror(make_set(1), target)
    for flags, naming in [
        (["run", "--db", "admin"], "cannot be mirrored"),
        (["run", "--db", "shop.c"], "not a collection"),
        (["check", "--db", "a/b"], "a database name"),
        (["finish", "--db", "local"], "cannot be mirrored"),
        (["run", "--where", "{}"], "one equality"),
        (["run", "--where", '{"firm": {"$gt": 1}}'], "one equality"),
        (["finish"], "nothing is being mirrored"),
        (["abort"], "nothing is being mirrored"),
    ]:
        result = mirror.command(*flags, check=False)
        assert result.returncode == (2 if len(flags) > 1 else 1) and naming in result.stderr
    same = underway("mirror", "run", "--from", target.uri, "--to", target.uri, check=False)
    assert "the same set" in same.stderr
    assert target.client.list_database_names() == []


def test_collations_are_carried_there_and_back(source, target, make_mirror):
    caseless = {"locale": "en", "strength": 2}
    db = source.client.shop
    db.create_collection("names", collation=caseless).create_index("inherits")
    db.names.create_index("exact", collation={"locale": "simple"})
    db.names.insert_many({"_id": f"{'aB'[n % 2]}{n}"} for n in range(2500))
    db.names.insert_many({"_id": each} for each in ODD_IDS)
    db.users.create_index("email", unique=True, collation=caseless)
    db.create_collection("french", viewOn="users", collation={"locale": "fr"})

    def respell(names, chance):
        name = f"{chance.choice('aA')}{chance.randrange(10)}"
        names.delete_one({"_id": name})
        names.insert_one({"_id": name})

    for old, new in ((source, target), (target, source)):
        mirror = make_mirror(old, new).start().following()
        shop = old.client.shop
        shop.create_collection(f"from_{old.name}", collation=caseless).create_index("k")
        chance = random.Random(old.name)
        for _ in range(100):
            respell(shop.names, chance)
        names = documents(shop.names)
        mirror.wait_until(lambda new=new, names=names: documents(new.client.shop.names) == names)
        mirror.finish()
        assert_equal(mirror)


def test_a_collated_collection_is_copied_in_batches(make_set, target, make_mirror):
    source, count = make_set(1, name="old"), 5000
    names = source.client.shop.create_collection("names", collation={"locale": "en"})
    names.insert_many({"_id": f"name {n}"} for n in range(count))
    mirror = make_mirror(source, target).start().following()
    assert_equal(mirror)
    assert target.client.admin.command("replSetGetStatus")["applied"] < count / 2


def test_the_temporary_collection_of_a_mongodb_out_is_followed(make_set, target, make_mirror):
    source = make_set(1, kind=MongoSet)
    db = source.client.shop
    fill(db.c, 10)
    mirror = make_mirror(source, target).start().following()
    # These are the steps of a $out, which could not be held in its middle.
    by_id = {"v": 2, "key": {"_id": 1}, "name": "_id_"}
    create = {"create": "tmp.agg_out.1", "temp": True, "idIndex": by_id}
    source.client.admin.command("applyOps", [{"op": "c", "ns": "shop.$cmd", "o": create}])
    fill(db["tmp.agg_out.1"], 10)
    mirror.wait_until(lambda: target.client.shop["tmp.agg_out.1"].count_documents({}) == 10)
    db["tmp.agg_out.1"].rename("report")
    mirror.finish()
    assert_equal(mirror)


@pytest.mark.parametrize("where", [[], ["--where", '{"b": 0}']], ids=["all", "some"])
def test_a_restored_target_discards_its_copy(make_set, target, make_mirror, tmp_path, where):
    source = make_set(1, name="old")
    fill(source.client.shop.c, 100)
    mirror = make_mirror(source, target, *where).start().following()
    underway("backup", tmp_path / "backup", "--uri", target.uri)
    mirror.kill()
    restored = make_set(1, name="new", start=False)
    underway("restore", tmp_path / "backup", "--dir", restored.members[0].dir)
    copy = restored.start().client.shop.c
    resumed = make_mirror(source, restored, *where).start()
    assert resumed.exit_code() == 1 and "run `mirror abort --discard`" in resumed.log()
    assert copy.count_documents({}) > 0
    underway("mirror", "abort", "--discard", "--from", source.uri, "--to", restored.uri)
    assert copy.count_documents({}) == 0


@pytest.mark.parametrize("moved", ["from mongodb", "from underway", "one firm"])
def test_the_way_back_from_a_restored_set_keeps_the_old_collections(
    make_set, target, make_mirror, tmp_path, moved
):
    old = make_set(1, kind=MongoSet) if moved == "from mongodb" else make_set(1, name="old")
    where = ["--where", '{"b": 0}'] if moved == "one firm" else []
    fill(old.client.shop.c, 100)
    [before] = old.client.shop.list_collections()
    make_mirror(old, target, *where).start().following().finish()
    target.client.shop.c.delete_one({"_id": 1})
    target.client.shop.c.update_one({"_id": 2}, {"$set": {"n": "before the backup"}})
    underway("backup", tmp_path / "backup", "--uri", target.uri)
    restored = make_set(1, name="new", start=False)
    underway("restore", tmp_path / "backup", "--dir", restored.members[0].dir)
    restored.start().client.shop.c.insert_one({"_id": "after the restore", "b": 0})
    back = make_mirror(restored, old, *where).start().following()
    assert list(old.client.shop.list_collections()) == [before]
    restored.client.shop.c.insert_one({"_id": "followed", "b": 0})
    back.finish()
    assert_equal(back)


def test_a_new_leader_of_the_target_keeps_the_copy_of_an_unfinished_out(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    term = source.client.admin.command("replSetGetStatus")["term"]
    fill(source.client.shop.draft, 10)
    mirror = make_mirror(source, target, "--db", "shop").start().following()
    [copy] = target.client.shop.list_collections()
    # As a $out names it, with the id that would make it pass for one of the target's own.
    name = f"tmp.underway_out.{term}.{copy['info']['uuid'][8:].hex()}"
    source.client.shop.draft.rename(name)
    wait_until(lambda: target.client.shop.list_collection_names() == [name], "the copy's rename")
    [before] = target.client.shop.list_collections()
    assert before["info"] == copy["info"] | {"unfinishedOutput": False}
    running_out(target.client.zoo)  # The last that a leader drops.
    target.members[0].kill()
    target.start()
    wait_until(lambda: not target.client.zoo.list_collection_names(), "the new leader's clean-up")
    assert list(target.client.shop.list_collections()) == [before]
    source.client.shop[name].rename("report")
    mirror.finish()
    assert_equal(mirror)
