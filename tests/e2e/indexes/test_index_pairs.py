"""Two changes of one index at once: each works or is refused, and none is lost or half made."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from driver_tools import ready_indexes
from harness import BINARY, underway, wait_until
from job_tools import Job, make_leader
from pymongo import IndexModel, MongoClient
from pymongo.driver_info import DriverInfo

SLOWLY = {"docsPerSecond": 1, "wait": False}


def replace(db, index, **options):
    index = {"name": "main"} | index
    return db.command("createIndexes", "c", indexes=[index], replace=True, check=False, **options)


def modify(db, **change):
    which = {} if "keyPattern" in change else {"name": "main"}
    return db.command("collMod", "c", index=which | change, check=False)


def listed(db):
    return next(dict(i) for i in db.c.list_indexes() if i["name"] == "main")


def finish(db, job):
    db.client.admin.command("controlJob", job, action="limit", docsPerSecond=0)
    wait_until(lambda: not db.client.admin.command("listJobs")["jobs"], "the build")


@pytest.fixture
def c(db):
    db.c.insert_many({"a": i, "b": i} for i in range(100))
    return db.c


@pytest.mark.parametrize("unique", [False, True])
def test_a_replacement_never_undoes_a_change_of_uniqueness(db, c, unique):
    c.create_index("a", name="main", unique=unique)
    job = replace(db, {"key": {"a": 1}, "unique": not unique}, **SLOWLY)["jobId"]
    for option in ("prepareUnique", "unique", "forceNonUnique"):
        assert modify(db, **{option: True}).get("code") == 117, option
    finish(db, job)
    assert listed(db).get("unique", False) != unique


def test_only_a_unique_index_replaces_a_prepared_one(db, c):
    c.create_index("a", name="main", prepareUnique=True)
    assert replace(db, {"key": {"a": 1}}).get("code") == 20 and listed(db)["prepareUnique"]
    assert replace(db, {"key": {"a": 1}, "unique": True})["ok"] and listed(db)["unique"]


def test_a_rebuild_fails_if_the_index_changed_since_it_was_read(db, c):
    c.create_index("a", name="main", prepareUnique=True)
    assert modify(db, unique=True)["ok"]
    assert replace(db, {"key": {"a": 1}}, asIs=True).get("code") == 117
    assert replace(db, listed(db), asIs=True)["ok"] and listed(db)["unique"]


def test_hiding_reaches_the_successor_or_is_refused(db, c):
    c.create_index("a", name="main")
    job = replace(db, {"key": {"b": 1}, "hidden": True}, **SLOWLY)["jobId"]
    assert replace(db, {"key": {"b": 1}}, **SLOWLY).get("code") == 117
    assert modify(db, hidden=False).get("code") == 117
    assert modify(db, keyPattern={"b": 1}, hidden=True).get("code") == 117
    assert modify(db, hidden=True)["ok"] and modify(db, hidden=False)["ok"]
    finish(db, job)
    assert listed(db) == {"v": 2, "key": {"b": 1}, "name": "main"}


def test_dropping_the_new_key_keeps_the_old_index(db, c):
    c.create_index("a", name="main", unique=True)
    before = listed(db)
    replace(db, {"key": {"b": 1}}, **SLOWLY)
    db.command("dropIndexes", "c", index={"b": 1})
    assert [dict(i) for i in c.list_indexes()][1:] == [before]
    assert not db.client.admin.command("listJobs")["jobs"]


def test_hidden_and_expiry_change_in_one_entry(db):
    db.c.create_index("at", name="main", expireAfterSeconds=60)

    def position():
        return db.client.admin.command("replSetGetStatus")["applied"]

    def entries(seconds):
        before = position()
        assert modify(db, hidden=seconds % 2 == 1, expireAfterSeconds=seconds)["ok"]
        return position() - before

    # Other entries can come between, so the least of a few tries counts.
    assert min(entries(seconds) for seconds in range(1, 6)) == 1
    assert listed(db)["hidden"] and listed(db)["expireAfterSeconds"] == 5


def test_a_caller_fails_if_one_of_its_indexes_is_dropped_unbuilt(shared_set, db, c):
    both = [IndexModel("a").document, IndexModel("b").document]
    job = db.command("createIndexes", "c", indexes=both, **SLOWLY)["jobId"]
    tool = ["index", "create", f"{db.name}.c", "b", "--uri", shared_set.uri]

    def requests():
        operations = db.client.admin.command("currentOp")["inprog"]
        return [op for op in operations if "comment" in op.get("command", {})]

    with ThreadPoolExecutor() as pool:
        asked = pool.submit(db.command, "createIndexes", "c", indexes=both, check=False, comment=1)
        wait_until(requests, "the request to wait")
        with subprocess.Popen([BINARY, *tool], stderr=subprocess.PIPE, text=True) as joined:
            assert f"Job {job}" in joined.stderr.readline()
            c.drop_index("b_1")
            finish(db, job)
            assert "dropped" in joined.stderr.read() and joined.wait() == 1
        assert asked.result().get("code") == 276
    assert set(c.index_information()) == {"_id_", "a_1"}


def test_tools_go_by_the_committed_definition_on_a_late_leader(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i, "b": i} for i in range(3000))
    db.c.create_indexes([IndexModel("a", name="main")], commitQuorum=3)
    late = members.followers()[0]
    late.stop()
    job = Job(members, replace(db, {"key": {"b": 1}})["jobId"])
    job.control("pause")
    late.start()
    members.wait_until_caught_up()
    with MongoClient(late.address, directConnection=True, appName="mongodump") as dump:
        listing = dump.shop.command("listIndexes", "c", maxTimeMS=300, check=False)
        assert listing.get("code") == 50, "a dump would hold the retired index"
    make_leader(members, late)
    back = ["index", "replace", "shop.c", "main", "a", "--no-wait", "--uri", members.uri]
    underway(*back)
    job.control("resume")
    wait_until(lambda: not any(member.jobs() for member in members.members), "both builds")
    assert listed(db)["key"] == {"a": 1}


def test_a_dump_tool_of_any_name_waits_for_a_committed_index(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    late = members.followers()[0]
    late.stop()
    job = Job(
        members, db.command("createIndexes", "c", indexes=[IndexModel("a").document])["jobId"]
    )
    job.control("pause")
    late.start()
    members.wait_until_caught_up()
    assert ready_indexes(late.client.shop.c) == set()

    script = late.new_client(appName="nightly", maxPoolSize=1).shop
    assert [each["name"] for each in script.list_collections()] == ["c"]
    tool = late.new_client(appName="nightly", driver=DriverInfo("mongo-go-driver")).shop
    for dump in (script, tool):
        assert dump.command("listIndexes", "c", maxTimeMS=300, check=False).get("code") == 50
    job.control("resume")
    for dump in (script, tool):
        assert "a_1" in wait_until(dump.c.index_information)


def test_a_rule_against_duplicates_never_rests_on_a_minority(make_set):
    members = make_set(3)
    db = members.client.shop
    first, second = members.followers()
    for name, late, unique in (("other", first, True), ("c", second, False)):
        db[name].insert_many({"a": i} for i in range(3000))
        members.wait_until_caught_up()
        late.stop()
        index = {"key": {"a": 1}, "name": "main", "unique": unique}
        job = Job(members, db.command("createIndexes", name, indexes=[index])["jobId"])
        job.control("pause")
        late.start()
        members.wait_until_caught_up()

    config = members.client.admin.command("replSetGetConfig")["config"]
    config["members"] = [m for m in config["members"] if m["host"] != second.address]
    config["version"] += 1
    with ThreadPoolExecutor() as pool:
        removal = pool.submit(members.client.admin.command, "replSetReconfig", config, check=False)
        assert modify(db, prepareUnique=True).get("code") == 278
        assert "no majority" in removal.result().get("errmsg", "")
    job.control("resume")
    job.await_phase(second, "done")
    assert modify(db, prepareUnique=True)["prepareUnique_new"]
