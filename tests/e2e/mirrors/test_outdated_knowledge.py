"""A finish does not pass on what the mirror once knew, and is no longer so."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest
from bson import decode_iter
from harness import TIMEOUT, wait_until
from mirror_tools import BODY_OFFSET, assert_equal, watched_mirror
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from pymongo import ReadPreference
from raw_wire import ask
from relay import relay
from replica_tools import preload

SLOW_BUILD = {"indexes": [{"name": "n", "key": {"n": 1}}], "docsPerSecond": 1, "wait": False}


def waits_for_jobs(mirror):
    return lambda: "the source's jobs" in mirror.status()["activity"]


@contextlib.contextmanager
def held_finish(mirror):
    """A finish that has compared the sets, and waits for a build in the source."""
    source = mirror.source
    held = source.client.shop.held
    held.insert_many({} for _ in range(5000))
    with ThreadPoolExecutor(1) as pool:
        held.database.command("createIndexes", "held", **SLOW_BUILD)
        finish = pool.submit(mirror.try_finish)
        try:
            mirror.wait_until(waits_for_jobs(mirror))
            yield finish
        finally:
            held.drop_index("n")


def test_a_database_with_braces_in_its_name_is_followed(make_set, make_mirror):
    """KB1255"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    name = "firm{42}"
    source.client[name].c.insert_one({"_id": 1})
    mirror = make_mirror(source, target, "--db", name).start().following()
    source.client.other.c.insert_one({})
    source.client[name].c.insert_one({"_id": 2})
    mirror.wait_until(lambda: target.client[name].c.find_one(2))
    assert "other" not in target.client.list_database_names()


def test_a_collection_that_returns_with_its_uuid_is_copied_again(make_set, make_mirror):
    """KB1264"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    shop = source.client.shop
    shop.c.insert_one({"_id": "old"})
    mirror = make_mirror(source, target).start().following()
    uuid = next(shop.list_collections())["info"]["uuid"]
    mirror.process.send_signal(signal.SIGSTOP)
    shop.c.drop()
    index = {"v": 2, "key": {"_id": 1}, "name": "_id_"}
    create = {"op": "c", "ns": "shop.$cmd", "ui": uuid, "o": {"create": "c", "idIndex": index}}
    source.client.admin.command("applyOps", [create])
    shop.c.insert_one({"_id": "new"})
    mirror.process.send_signal(signal.SIGCONT)
    mirror.finish()
    assert_equal(mirror)


def test_a_target_on_old_disks_fails_the_finish(make_set, make_mirror):
    """KB1191"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    (member,) = target.members
    source.client.shop.c.insert_one({})
    mirror = make_mirror(source, target).start().following()
    with held_finish(mirror) as finish:
        member.stop()
        disk = member.copy_dir()
        target.start()
        source.client.shop.c.insert_one({"_id": "undone"})
        wait_until(lambda: target.client.shop.c.find_one("undone"))
        source.client.shop.c.insert_one({"_id": "of a later round"})
        wait_until(lambda: target.client.shop.c.find_one("of a later round"))
        member.kill()
        member.clear_mark()
        member.restore_dir(disk)
        target.renew_client()
        target.start()
    assert "gone back in time" in finish.result().stderr
    assert mirror.exit_code() == 1
    mirror.start().following().finish()
    assert_equal(mirror)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_source_restored_from_its_files_leaves_the_copy(make_set, make_mirror, restarts):
    """KB1192"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    (member,) = source.members
    source.client.shop.c.insert_one({})
    member.stop()
    files = member.copy_dir()
    source.start().new_client().shop.later.insert_many({} for _ in range(100))
    mirror = make_mirror(source, target).start().following()
    if restarts:
        mirror.stop()
    member.kill()
    member.restore_dir(files)
    source.start()
    if restarts:
        mirror.start()
    assert mirror.exit_code() == 1
    assert "the source has lost changes" in mirror.log()
    assert target.client.shop.later.count_documents({}) == 100


def test_a_write_to_a_mongodb_target_after_the_comparison_fails_the_finish(make_set, make_mirror):
    """KB1195"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.insert_one({"_id": 7})
    mirror = make_mirror(source, target).start().following()
    with held_finish(mirror) as finish:
        target.client.shop.c.delete_one({"_id": 7})
    assert "differed in 1 document" in finish.result().stderr
    source.client.shop.c.create_index("a")
    with held_finish(mirror) as finish:
        target.client.shop.c.drop_index("a_1")
    assert finish.result().returncode == 0
    assert_equal(mirror)


def test_a_change_of_indexes_that_mongodb_rolls_back_is_not_copied(make_set, make_mirror):
    """KB1254"""
    source, target = make_set(3, kind=MongoSet), make_set(1, name="new")
    config = source.client.admin.command("replSetGetConfig")["config"]
    config["version"] += 1
    config["settings"]["electionTimeoutMillis"] = 10_000
    source.client.admin.command("replSetReconfig", config)
    source.client.shop.c.create_index("number", unique=True)
    mirror = make_mirror(source, target).start().following()
    leader, followers = source.leader(), source.followers()
    source.kill_together(followers)
    leader.client.shop.command("dropIndexes", "c", index="number_1", writeConcern={"w": 1})
    with ThreadPoolExecutor(1) as pool:
        finish = pool.submit(mirror.try_finish)
        wait_until(lambda: not leader.hello()["isWritablePrimary"])
        leader.kill()
        for each in followers:
            each.start()
    if finish.result().returncode != 0:
        mirror.finish()
    assert target.client.shop.c.index_information()["number_1"]["unique"]


@pytest.mark.parametrize("kind", ["build", "statement", "retryable"])
def test_a_finish_waits_for_what_mongodbs_block_would_cut_short(make_set, make_mirror, kind):
    """KB1257"""
    source, target = make_set(1, WITH_FAIL_POINTS, kind=MongoSet), make_set(1, name="new")
    c, looks = source.client.shop.c, []
    c.insert_many({"n": n} for n in range(10))
    point, work = {
        "build": ("hangAfterStartingIndexBuildUnlocked", lambda: c.create_index("n")),
        "statement": ("hangDuringBatchUpdate", lambda: c.update_many({}, {"$inc": {"n": 1}})),
        # KB1627
        "retryable": ("hangDuringBatchUpdate", lambda: c.update_one({}, {"$inc": {"n": 1}})),
    }[kind]

    def before(command):
        if command.get("global") or "command.createIndexes" in str(command):
            looks.append(next(iter(command)))

    with (
        watched_mirror(make_mirror, source, target, before) as mirror,
        ThreadPoolExecutor(2) as pool,
    ):
        with fail_point(source, point, nss="shop.c") as reach:
            running = pool.submit(work)
            reach()
            finish = pool.submit(mirror.finish)
            wait_until(lambda: len(looks) >= 3 or "setUserWriteBlockMode" in looks)
            assert "setUserWriteBlockMode" not in looks
        running.result()
        finish.result()
    assert_equal(mirror)


@pytest.mark.parametrize("where", ["getMore", "follower", "hidden", "delayed", "direct"])
def test_so_does_it_for_a_merge_that_the_leader_does_not_show(make_set, make_mirror, where):
    """KB1257"""
    source, target = make_set(2, WITH_FAIL_POINTS, kind=MongoSet), make_set(1, name="new")
    member = source.followers()[0] if where != "getMore" else source.leader()
    source.client.shop.c.insert_many({"_id": n} for n in range(10))
    source.wait_until_caught_up()
    uri = source.uri
    apart = {  # KB1633, KB1680
        "hidden": {"hidden": True},
        "delayed": {"secondaryDelaySecs": 1, "votes": 0},
    }.get(where)
    if apart:
        config = source.client.admin.command("replSetGetConfig")["config"]
        config["members"][member.index] |= {"priority": 0} | apart
        config["version"] += 1
        wait_until(lambda: source.client.admin.command("replSetReconfig", config))
        wait_until(lambda: member.client.admin.command("hello").get("passive"))
        uri = f"mongodb://{source.leader().address}/?replicaSet={source.name}"
    if where == "direct":
        uri = f"mongodb://{source.leader().address}/?directConnection=true"
    mirror = make_mirror(source, target, uris=(uri, target.uri)).start().following()

    def merge():
        shop, stages = member.new_client().shop, [{"$set": {"fee": 1}}, {"$merge": "c"}]
        if apart:  # PyMongo gives such a member no sessions.
            command = {"aggregate": "c", "pipeline": stages, "cursor": {}}
            assert ask(member, command | {"$readPreference": {"mode": "nearest"}}, "shop")["ok"]
            return
        options = {"read_preference": ReadPreference.NEAREST}
        with shop.client.start_session() as session:
            size = {"batchSize": 0} if where == "getMore" else {}
            options |= {"session": session}
            cursor = shop.command("aggregate", "c", pipeline=stages, cursor=size, **options)[
                "cursor"
            ]
            if where == "getMore":
                shop.command("getMore", cursor["id"], collection="c", **options)

    with ThreadPoolExecutor(2) as pool:
        with fail_point(member, "hangWhileBuildingDocumentSourceMergeBatch") as reach:
            running = pool.submit(merge)
            reach()
            finish = pool.submit(mirror.finish)
            wait_until(lambda: finish.done() or waits_for_jobs(mirror)())
            wait([finish], timeout=2)  # It would pass at once.
        running.result()
        finish.result()
    assert target.client.shop.c.count_documents({"fee": 1}) == 10


def test_a_drop_of_a_database_that_mongodb_refuses_leaves_its_views(make_set, make_mirror):
    """KB1268"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    shop, tried = source.client.shop, threading.Event()
    shop.c.insert_one({})
    shop.create_collection("view", viewOn="c", collation={"locale": "fr"})
    shop.create_collection("dropped", viewOn="c")

    def before(command):
        blocks = source.client.config.user_writes_critical_sections
        if "listCollections" in command and not tried.is_set() and blocks.find_one():
            tried.set()
            shop.command("dropDatabase", check=False)

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert tried.is_set()
    assert sorted(target.client.shop.list_collection_names()) == ["c", "dropped", "view"]
    target.client.shop.dropped.drop()
    make_mirror(target, source).start().following().finish()
    assert [each["_id"] for each in shop["system.views"].find()] == ["shop.view"]
    assert shop.view.find_one()


def test_a_step_of_runs_clock_does_not_stall_the_finish(
    make_set, make_mirror, monkeypatch, tmp_path
):
    """KB1273"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    source.client.shop.c.insert_one({})
    shift, process = tmp_path / "shift", SimpleNamespace(set=source, env={})
    shift.symlink_to("0")
    preload(process, "fast_clock")
    with monkeypatch.context() as patch:
        for name, value in (process.env | {"CLOCK_SHIFT": str(shift)}).items():
            patch.setenv(name, value)
        mirror = make_mirror(source, target).start()
    mirror.following()
    shift.unlink()  # An hour ahead.
    mirror.finish()
    assert_equal(mirror)


def test_a_finish_that_was_held_up_looks_for_long_writes_again(make_set, make_mirror):
    """KB1751"""
    source, target = make_set(1, WITH_FAIL_POINTS, kind=MongoSet), make_set(1, name="new")
    c, updates, writes, looks = source.client.shop.c, [], [], []
    c.insert_one({})

    def hold_finish(request, forward):
        if "update" in next(decode_iter(request[BODY_OFFSET:])):
            updates.append(request)
            if len(updates) == 2:  # The one that begins the pause.
                writes.append(pool.submit(c.update_many, {}, {"$set": {"fee": 1}}))
                reach()
                time.sleep(0.6)
        return forward(request)

    def before(command):
        if writes and "command.createIndexes" in str(command):
            looks.append(command)
        if command.get("global"):
            looks.append("block")
        if len(looks) == 2 or "block" in looks:
            held.close()

    with (
        ThreadPoolExecutor() as pool,
        watched_mirror(make_mirror, source, target, before) as mirror,
        relay(target.members[0], hold_finish) as address,
        contextlib.ExitStack() as held,
    ):
        reach = held.enter_context(fail_point(source, "hangDuringBatchUpdate", nss="shop.c"))
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        make_mirror(source, target, uris=uris).command("finish", "--max-pause-seconds", TIMEOUT)
        assert looks.index("block") >= 2
        assert writes[0].result().modified_count == 1
    assert_equal(mirror)
