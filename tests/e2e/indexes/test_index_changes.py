"""Replacing an index, making it unique, and waiting for more than a majority."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from driver_tools import ready_keys
from harness import underway, wait_until
from job_tools import BY_FIRM, BY_SERIAL, BY_TAG, Invoices, Job, unique_build_behind_a_paused_one
from pymongo import IndexModel, ReadPreference
from pymongo.errors import DuplicateKeyError
from refusals import refused


def keys(collection):
    return {i["name"]: dict(i["key"]) for i in collection.list_indexes() if i["name"] != "_id_"}


def replace(db, index, **options):
    return db.command("createIndexes", "c", indexes=[index], replace=True, check=False, **options)


def test_a_member_uses_the_old_index_until_it_has_the_new(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"_id": i, "a": i, "b": i % 7} for i in range(3000))
    db.c.create_indexes([IndexModel("a", name="main", unique=True)], commitQuorum="votingMembers")
    late = members.followers()[0]
    late.stop()
    job = replace(db, {"key": {"b": 1, "c": 1}, "name": "main"})["jobId"]
    members.client.admin.command("controlJob", job, action="pause")
    assert keys(db.c) == {"main": {"b": 1, "c": 1}}
    db.c.insert_one({"_id": "twin", "a": 5})
    db.c.update_one({"_id": 6}, {"$set": {"a": 5}})
    db.c.delete_one({"_id": 7})

    late.start()
    for _ in range(2):
        members.wait_until_caught_up()
        behind = late.client.shop
        assert ready_keys(behind.c) == {"main": {"a": 1}}
        query = {"find": "c", "filter": {"a": {"$in": [5, 6, 7]}}}
        explained = behind.command("explain", query, read_preference=ReadPreference.NEAREST)
        stats = explained["executionStats"]
        assert (stats["nReturned"], stats["totalDocsExamined"]) == (3, 3)
        assert behind.command("validate", "c")["valid"]
        late.restart()

    members.client.admin.command("controlJob", job, action="resume")
    wait_until(lambda: keys(late.client.shop.c) == {"main": {"b": 1, "c": 1}}, "the new index")
    checked = late.client.shop.command("validate", "c")
    assert checked["valid"] and checked["keysPerIndex"]["main"] == 3000


def test_replacements_stay_exact_under_writes_kills_and_a_migration(make_set):
    members = make_set(3)
    with Invoices(members, count=3000) as invoices:
        invoices.collection.create_indexes([BY_FIRM])
        for turn, key in enumerate([{"tags": 1}, {"serial": 1}, {"firm": 1, "total": -1}]):
            index = {"key": key, "name": "by_firm", "unique": "serial" in key}
            command = {"createIndexes": "invoices", "indexes": [index], "replace": True}
            reply = invoices.database.command(command | {"docsPerSecond": 4000, "wait": False})
            migration = invoices.migrate(2, rate=0) if turn == 1 else None
            invoices.await_writes(200)
            members.members[turn].restart()
            Job(members, reply["jobId"]).await_end()
            if migration:
                migration.await_end()
            for member in members.members:
                member.wait_until_serving()  # A job can end before its member has caught up.
                assert keys(invoices.on(member)) == {"by_firm": key}
    invoices.check(BY_FIRM)


def test_the_old_rules_hold_until_the_commit_and_are_then_forgotten(db):
    db.c.insert_many({"a": i, "b": i // 2} for i in range(100))
    db.c.create_index([("a", 1), ("z", 1)], name="main", unique=True)
    assert replace(db, {"key": {"b": 1}, "name": "main", "unique": True})["code"] == 11000
    assert replace(db, {"key": {"b": 1}, "name": "other"})["code"] == 27

    slowly = {"docsPerSecond": 1, "wait": False}
    job = replace(db, {"key": {"b": 1}, "name": "main"}, **slowly)["jobId"]
    assert replace(db, {"key": {"b": 1}, "name": "main"}, **slowly)["jobId"] == job
    assert replace(db, {"key": {"b": -1}, "name": "main"})["code"] == 117
    assert keys(db.c) == {"main": {"a": 1, "z": 1}}
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"a": 1})

    db.client.admin.command("controlJob", job, action="limit", docsPerSecond=0)
    wait_until(lambda: db.c.insert_one({"a": [1], "z": [1]}), "the old index to be forgotten")
    replace(db, {"key": {"a": 1}, "name": "main"}, **slowly)
    db.c.drop_indexes()
    assert keys(db.c) == {} and not db.client.admin.command("listJobs")["jobs"]


def test_the_command_line_replaces_and_rebuilds_on_a_set_and_a_fleet(shared_set, db, tmp_path):
    db.c.insert_many({"a": i, "b": i} for i in range(100))
    db.c.create_index("a")
    (tmp_path / "sets").write_text(shared_set.uri)
    what = ["index", "replace", f"{db.name}.c", "a_1", "a,b:-1", "--unique", "--json"]

    def job(*flags):
        return json.loads(underway(*what, "--uri", shared_set.uri, *flags).stdout)["jobs"][0]

    underway("fleet", *what, "--sets", tmp_path / "sets")
    for member in shared_set.members:
        listed = member.client[db.name].c.index_information()["a_1"]
        assert listed["key"] == [("a", 1), ("b", -1)] and listed["unique"]
    assert job()["id"] < job()["id"]
    assert "id" not in job("--if-different")
    before = db.c.index_information()
    assert "Job" in underway(*what[:4], "--uri", shared_set.uri).stderr
    assert db.c.index_information() == before
    assert underway(*what[:4], "--sparse", "--uri", shared_set.uri, check=False).returncode == 2
    underway("index", "verify", f"{db.name}.c", "--uri", shared_set.uri)


@pytest.mark.parametrize(
    "option", [{"partialFilterExpression": {"a": 1}}, {"sparse": True}, {"hidden": True}]
)
def test_an_option_that_the_id_index_cannot_have_is_refused(db, option):
    with refused(197):
        db.c.create_index("_id", **option)
    db.c.create_index("_id")


def test_if_different_knows_a_filter_in_another_spelling(shared_set, db):
    db.c.create_index("a", partialFilterExpression={"status": "open", "total": {"$gt": 0}})

    def builds(partial):
        what = ["index", "replace", f"{db.name}.c", "a_1", "a", "--partial", partial]
        underway(*what, "--if-different", "--uri", shared_set.uri)
        return [job["ns"] for job in shared_set.leader().jobs(all=True)].count(f"{db.name}.c")

    assert builds('{"total": {"$gt": 0}, "status": {"$eq": "open"}}') == 1
    assert builds('{"total": {"$gt": 1}, "status": "open"}') == 2


@pytest.mark.parametrize("aborted", [False, True])
def test_a_caller_learns_the_outcome_of_a_job_that_the_set_has_forgotten(make_set, aborted):
    members = make_set(1)
    [member] = members.members
    invoices = Invoices(members, count=500)
    first = invoices.build(BY_FIRM, rate=1)
    both = {"indexes": [BY_FIRM.document, BY_TAG.document], "docsPerSecond": 1}
    with ThreadPoolExecutor(1) as pool:
        reply = pool.submit(invoices.database.command, "createIndexes", "invoices", **both)
        [second] = wait_until(lambda: {job["id"] for job in member.jobs()} - {first.id})
        Job(members, second).control("pause")
        first.control("abort") if aborted else first.await_end()
        for number in range(101):
            members.client.other[f"c{number}"].create_index("a")
        Job(members, second).limit(0)
        kept = [job["id"] for job in member.jobs(all=True)]
        Job(members, second).control("resume")
    assert first.id not in kept
    if aborted:
        with refused(4):
            reply.result()
    else:
        assert reply.result()["ok"]


def test_a_unique_build_names_the_paused_one_that_it_waits_for(make_set):
    members = make_set(3)
    finished = Invoices(members, "earlier", count=1).build(BY_SERIAL, rate=0)
    for member in members.members:
        finished.await_phase(member, "done")
    finished.control("pause")
    paused, waiting = unique_build_behind_a_paused_one(members)
    note = f"waiting for a majority with every earlier unique index; job {paused.id} is paused"
    wait_until(lambda: waiting.on(members.leader()).get("note") == note, "the note")
    # That of a new collection need not wait, since no member has to build it.
    fresh = members.client.shop.fresh
    fresh.create_index("a", unique=True, maxTimeMS=60_000)
    fresh.insert_one({"a": 1})
    with pytest.raises(DuplicateKeyError):
        fresh.insert_one({"a": 1})
    assert not waiting.on(members.leader())["committed"]
    paused.control("resume")
    waiting.await_phase(members.leader(), "done")


def test_a_commit_quorum_makes_only_its_caller_wait(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_one({"a": 1})
    away = members.followers()[0]
    away.stop()
    with refused(50):
        db.c.create_indexes([IndexModel("a")], commitQuorum=3, maxTimeMS=1000)
    with ThreadPoolExecutor() as pool:
        lowered = pool.submit(db.c.create_indexes, [IndexModel("b")], commitQuorum="votingMembers")
        kept = pool.submit(db.c.create_indexes, [IndexModel("a")], commitQuorum=3)
        wait_until(lambda: len(keys(db.c)) == 2, "both to commit")
        assert not lowered.done()
        db.command("setIndexCommitQuorum", "c", indexNames=["b_1"], commitQuorum="majority")
        assert lowered.result() == ["b_1"] and not kept.done()
        away.start()
        kept.result()
    assert "a_1" in keys(away.client.shop.c)


def test_an_index_becomes_unique_in_two_steps(db):
    def modify(dry_run=False, **change):
        return db.command(
            "collMod", "c", index={"name": "a_1", **change}, dryRun=dry_run, check=False
        )

    def options():
        return {name for name in db.c.index_information()["a_1"] if name not in ("v", "key")}

    db.c.insert_many([{"_id": 1, "a": 1}, {"_id": 2, "a": [1, 2]}, {"_id": 3, "a": [3, 3]}])
    db.c.create_index("a")
    assert modify(unique=True)["code"] == 72
    assert modify(prepareUnique=True)["prepareUnique_new"] and options() == {"prepareUnique"}
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"a": 3})
    db.c.update_many({}, {"$set": {"note": "old duplicates can still change"}})
    refusal = modify(unique=True)
    assert (refusal["code"], refusal["violations"]) == (359, [{"ids": [1, 2]}])

    db.c.delete_one({"_id": 1})
    assert modify(dry_run=True, unique=True)["ok"] and options() == {"prepareUnique"}
    assert modify(unique=True)["unique_new"] and options() == {"unique"}
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"a": 2})
    assert modify(forceNonUnique=True)["ok"] and options() == set()
    db.c.insert_one({"a": 2})
    assert db.c.count_documents({"a": 2}) == 2 and db.command("validate", "c")["valid"]


@pytest.mark.parametrize("documents", [0, 2, 3000])
def test_an_index_is_created_prepared_over_old_duplicates(db, documents):
    if documents:
        db.c.insert_many({"a": 1, "b": 1} for _ in range(documents))
    models = [IndexModel("a", prepareUnique=True), IndexModel("b")]
    for _ in range(2):
        assert db.c.create_indexes(models) == ["a_1", "b_1"]
    listed = db.c.index_information()
    assert listed["a_1"]["prepareUnique"] and "prepareUnique" not in listed["b_1"]
    db.c.insert_one({"a": 2, "b": 1})
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"a": 2})

    def refusal(spec, **options):
        spec = {"key": {"z": 1}, "prepareUnique": True} | spec
        return db.command("createIndexes", "c", indexes=[spec], check=False, **options)["code"]

    assert refusal({"unique": True}) == 67 and refusal({"key": {"_id": 1}}) == 197
    assert refusal({"prepareUnique": "yes"}) == 14 and refusal({}, wait=False) == 72
    assert db.c.index_information() == listed


def test_one_coll_mod_hides_an_index_and_changes_its_expiry(db):
    db.c.create_index("at", expireAfterSeconds=60)
    change = {"keyPattern": {"at": 1}, "hidden": True, "expireAfterSeconds": 5}
    assert db.command("collMod", "c", index=change | {"unique": True}, check=False)["code"] == 72
    reply = db.command("collMod", "c", index=change)
    assert reply["hidden_new"] and reply["expireAfterSeconds_old"] == 60
    listed = db.c.index_information()["at_1"]
    assert listed["hidden"] and listed["expireAfterSeconds"] == 5


def test_prepare_unique_survives_a_rename(shared_set, db):
    db.staging.insert_many({"n": n} for n in range(3000))
    index = {"key": {"n": 1}, "name": "n", "prepareUnique": True}
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(
            db.command, "createIndexes", "staging", indexes=[index], docsPerSecond=1
        )
        [job] = wait_until(shared_set.leader().jobs, "the build")
        db.staging.rename("c")
        Job(shared_set, job["id"]).limit(0)
    asked.result()
    with pytest.raises(DuplicateKeyError):
        db.c.insert_one({"n": 1})


def test_prepare_unique_follows_renames_as_its_build_ends(shared_set, db):
    """KB1612"""
    index = {"key": {"n": 1}, "name": "n", "prepareUnique": True}
    seen = set()

    def new_builds():
        jobs = shared_set.leader().jobs()
        return [job for job in jobs if job["ns"] == f"{db.name}.c0" and job["id"] not in seen]

    for _ in range(8):
        db.c0.insert_many({"n": n} for n in range(3000))
        with ThreadPoolExecutor() as pool:
            asked = pool.submit(db.command, "createIndexes", "c0", indexes=[index], docsPerSecond=1)
            [job] = wait_until(new_builds, "the build")
            seen.add(job["id"])
            lifted = pool.submit(Job(shared_set, job["id"]).limit, 0)
            renames = 0
            while not asked.done() and renames < 300:
                db[f"c{renames}"].rename(f"c{renames + 1}")
                renames += 1
        lifted.result()
        asked.result()
        with pytest.raises(DuplicateKeyError):
            db[f"c{renames}"].insert_one({"n": 1})
        db[f"c{renames}"].drop()
