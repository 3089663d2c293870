"""A $merge with runAsJob, and the order of several runs into one collection."""

from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import BINARY, TIMEOUT, underway, wait_until
from merge_tools import ROWS, SLOW, await_end, control, load, merges, midway
from pymongo.errors import PyMongoError
from refusals import refused
from statement_tools import AS_JOB, counts

ADD = {"into": "t", "whenMatched": [{"$set": {"n": {"$add": ["$n", "$$new.n"]}}}]}
CASELESS = {"locale": "en", "strength": 2}


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_the_next_leader_merges_each_of_the_same_results_once(make_set, end):
    members = make_set(3)
    db = members.client.shop
    load(db)
    db.t.insert_many({"_id": n, "n": 10} for n in range(0, ROWS, 2))
    with midway(db, [{"$merge": ADD}]) as (job, call):
        db.c.delete_many({})
        getattr(members.leader(), end)()
        assert isinstance(call.exception(), PyMongoError)
        assert not call.exception().has_error_label("NoWritesPerformed")
    members.leader()
    control(db, job, "limit", docsPerSecond=0)
    ended = await_end(db)
    assert counts(db.t) == {1: ROWS / 2, 11: ROWS / 2}
    assert (ended["phase"], ended["docsChanged"], ended["resumes"]) == ("done", ROWS, 1)
    assert sorted(db.list_collection_names()) == ["c", "t"]


def test_the_next_leader_runs_an_unfinished_pipeline_afresh(make_set):
    members = make_set(3)
    db = members.client.shop
    load(db)
    db.c.insert_many({"_id": ROWS + n, "n": 1, "slow": True} for n in range(5000))
    pipeline = [{"$set": {"x": {"$cond": ["$slow", SLOW, 0]}}}, {"$merge": ADD}]
    with ThreadPoolExecutor(1) as pool:
        pool.submit(db.c.aggregate, pipeline, **AS_JOB)
        wait_until(lambda: [job for job in merges(db) if job["docsTotal"]], "some saved results")
        assert (merges(db)[0]["phase"], counts(db.t)) == ("scan", {})
        db.c.delete_many({"slow": True})
        members.leader().kill()
    members.leader()
    assert await_end(db)["docsTotal"] == ROWS
    assert counts(db.t) == {1: ROWS}


@pytest.mark.parametrize("options", [{}, AS_JOB])
def test_a_later_run_waits_for_the_job_of_an_earlier_leader(make_set, options):
    members = make_set(1)
    db = members.client.shop
    load(db)
    with midway(db, [{"$merge": "t"}]) as (job, _):
        members.members[0].restart()
    members.leader()
    with ThreadPoolExecutor(1) as pool:
        later = pool.submit(db.c.aggregate, [{"$set": {"n": 2}}, {"$merge": "t"}], **options)
        done = merges(db)[0]["docsDone"]
        wait_until(lambda: merges(db)[0]["docsDone"] > done + 3, "more writes")
        control(db, job, "limit", docsPerSecond=0)
        later.result()
    assert counts(db.t) == {2: ROWS}


@pytest.mark.parametrize("how", ["killOp", "abort"])
def test_an_operator_stops_it_with_a_count(db, how):
    load(db)
    admin = db.client.admin
    with midway(db, [{"$merge": "t"}]) as (job, call):
        if how == "killOp":
            [op] = admin.command({"currentOp": 1, "ns": db.c.full_name})["inprog"]
            admin.command("killOp", op=op["opid"])
        else:
            control(db, job, "abort")
        reply = call.exception().details
        assert not call.exception().has_error_label("NoWritesPerformed")
    assert (reply["code"], "writeConcernError" in reply) == (11601, True)
    assert counts(db.t) == {1: reply["nModified"]}
    assert await_end(db)["phase"] == "aborted"


def test_a_restored_set_holds_it_and_says_so_to_a_later_run(make_set, tmp_path):
    members = make_set(1)
    load(members.client.shop)
    with midway(members.client.shop, [{"$merge": ADD}]) as (job, _):
        underway("backup", tmp_path / "saved", "--uri", members.uri)
        members.members[0].kill()
    restored = make_set(1, start=False, name="restored")
    underway("restore", tmp_path / "saved", "--dir", restored.members[0].dir)
    db = restored.start().client.shop
    with refused(117, "is paused"):
        db.c.aggregate([{"$merge": ADD}])
    control(db, job, "resume", docsPerSecond=0)
    assert await_end(db)["phase"] == "done"
    assert counts(db.t) == {1: ROWS}


def test_pipelines_that_give_nothing_yet_hold_up_no_write_and_no_pause(make_set):
    members = make_set(1, ["--threads", "2"])
    db = members.client.shop
    db.c.insert_many({"_id": n, "n": 1} for n in range(20_000))
    with ThreadPoolExecutor(2) as pool:
        for into in ("t", "u"):
            stages = [{"$group": {"_id": None, "n": {"$sum": SLOW}}}, {"$merge": into}]
            pool.submit(db.c.aggregate, stages, **AS_JOB)
        jobs = wait_until(lambda: len(merges(db)) == 2 and merges(db), "both jobs")
        try:
            with pymongo.timeout(TIMEOUT):
                assert db.c.update_many({"n": 2}, {"$set": {"n": 3}}).matched_count == 0
                control(db, jobs[0], "pause")
            assert merges(db)[0]["paused"]
        finally:
            for job in jobs:
                control(db, job, "abort")


@pytest.mark.parametrize("renamed", ["c", "other"])
def test_a_pipeline_that_runs_again_fails_if_a_source_has_lost_its_name(db, renamed):
    load(db)
    db.other.insert_one({"n": 1})
    stages = [{"$unionWith": "other"}, {"$match": {"$expr": SLOW}}, {"$merge": "t"}]
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(db.c.aggregate, stages, **AS_JOB)
        [job] = wait_until(lambda: merges(db), "the job")
        control(db, job, "pause")
        db[renamed].rename("moved")
        db.c.delete_many({})
        control(db, job, "resume")
        with refused(175, f"{renamed} was dropped or renamed"):
            call.result()
    assert await_end(db)["phase"] == "aborted"


def test_a_pipeline_that_fails_changes_nothing(db):
    db.c.insert_many({"_id": n, "pad": "x" * 2000} for n in range(ROWS))
    with refused(40324):
        db.c.aggregate([{"$unknown": 1}, {"$merge": "t"}], **AS_JOB)
    assert (db.list_collection_names(), merges(db, all=True)) == (["c"], [])
    share = {"$divide": [1, {"$subtract": ["$_id", ROWS - 1]}]}
    with refused(naming="zero") as caught:
        pipeline = [{"$set": {"share": share}}, {"$merge": "t"}]
        db.command("aggregate", "c", pipeline=pipeline, cursor={}, **AS_JOB)
    assert "writeConcernError" not in caught.value.details
    assert counts(db.t) == {}


@pytest.mark.parametrize("on", ["_id", "k"])
def test_a_job_matches_under_the_collation_and_keeps_to_the_validator(db, on):
    db.create_collection("t", collation=CASELESS, validator={"n": {"$lt": 4}})
    db.t.create_index("k", unique=True)

    def merge(*names):
        results = [{on: name, "n": 1} for name in names]
        stages = [{"$documents": results}, {"$merge": ADD | {"on": on}}]
        db.aggregate(stages, collation=CASELESS, **AS_JOB)

    merge("ann", "ANN")
    with refused(121):
        merge("Ann", "aNN")
    assert [(each[on], each["n"]) for each in db.t.find()] == [("ann", 3)]


def test_one_of_two_overlapping_merges_wins_whole(db):
    rounds, stages = (4, 1) if "san/" in BINARY else (10, 10)  # A sanitizer slows each stage.
    slow = [{"$match": {"$expr": {"$sum": {"$range": ["$_id", 2_000_000]}}}}] * stages

    def merge(totals):
        results = [{"_id": key, "n": total} for key, total in enumerate(totals)]
        db.aggregate([{"$documents": results}, *slow, {"$merge": "t"}])

    runs = [[110, 100], [100, 110]]
    for _ in range(rounds):  # One overlap is enough.
        db.t.delete_many({})
        db.t.insert_many({"_id": key, "n": 100} for key in range(2))
        with ThreadPoolExecutor() as pool:
            list(pool.map(merge, runs))
        assert [each["n"] for each in db.t.find(sort=["_id"])] in runs


@pytest.mark.parametrize("options", [{}, AS_JOB])
def test_an_open_transaction_holds_up_no_merge_and_then_conflicts(db, options):
    db.t.insert_one({"_id": 1})
    with db.client.start_session() as session:
        session.start_transaction()
        db.t.update_one({}, {"$set": {"seen": True}}, session=session)
        db.aggregate([{"$documents": [{"_id": 1, "n": 1}]}, {"$merge": "t"}], **options)
        assert db.t.find_one(session=session) == {"_id": 1, "seen": True}
        with refused(112):
            session.commit_transaction()
    assert db.t.find_one() == {"_id": 1, "n": 1}


def test_a_paused_job_keeps_the_turn_of_its_collection_and_not_of_its_old_name(db):
    """KB1756"""
    load(db)
    with midway(db, [{"$merge": "t"}]) as (job, _):
        try:
            control(db, job, "pause")
            db.t.rename("old")
            with pymongo.timeout(TIMEOUT):
                db.c.aggregate([{"$limit": 1}, {"$merge": "t"}])
                db.c.aggregate([{"$limit": 2}, {"$merge": "t"}], **AS_JOB)
            with refused(117):
                db.c.aggregate([{"$merge": "old"}])
        finally:
            control(db, job, "abort")
    assert db.t.count_documents({}) == 2
