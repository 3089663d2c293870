"""A statement too large to be atomic is refused, or runs as a job if it asks to.
tests/faults/test_statements.py strikes it."""

import datetime
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import ObjectId
from hammer import Hammer
from harness import underway, wait_until
from pymongo import DeleteMany, UpdateMany
from pymongo.errors import BulkWriteError, DuplicateKeyError, ExecutionTimeout, OperationFailure
from raw_wire import MORE_TO_COME, Raw, message
from statement_tools import (
    AS_JOB,
    ROWS,
    SMALL_ATOMIC,
    counts,
    load,
    running,
    slow_increment,
    slow_one,
)


@pytest.fixture(scope="module")
def shared_set(make_module_set):
    return make_module_set(3, SMALL_ATOMIC)


def last_job(members):
    return members.leader().jobs(all=True)[-1]


def await_midway(member):
    return wait_until(lambda: running(member, done_at_least=1), "the statement", interval=0.005)


@pytest.mark.parametrize("comment", [None, "nightly", {"runAsJob": True}])
def test_unless_it_asks_for_a_job_it_is_refused_and_changes_nothing(shared_set, db, comment):
    db.c.insert_many({"_id": f"{i:01000}", "n": 0} for i in range(1200))
    for statement in (UpdateMany({}, {"$inc": {"n": 1}}), DeleteMany({})):
        with pytest.raises(BulkWriteError) as failure:
            db.c.bulk_write([statement], comment=comment)
        (error,) = failure.value.details["writeErrors"]
        assert error["code"] == 257 and 'comment: "runAsJob"' in error["errmsg"]
        assert counts(db.c) == {0: 1200}
    assert db.c.full_name not in [job["ns"] for job in shared_set.leader().jobs(all=True)]


@pytest.mark.parametrize("clustered", [False, True])
def test_it_changes_each_document_once(shared_set, db, clustered):
    load(db.c).create_index("n")
    if clustered:
        underway("migrate", "--uri", shared_set.uri, db.c.full_name, "--to", 2, "--cluster-by", "n")
    with Hammer(lambda: db.c.update_one({"_id": 5000}, {"$inc": {"hits": 1}})) as hammer:
        result = db.c.update_many({"n": {"$gte": 0}}, {"$inc": {"n": 1}}, **AS_JOB)
    assert result.modified_count == ROWS
    assert counts(db.c) == {1: ROWS}
    assert db.c.find_one({"_id": 5000})["hits"] == hammer.calls
    job = last_job(shared_set)
    assert (job["kind"], job["phase"], job["percent"]) == ("update", "done", 100)
    assert job["docsDone"] == job["docsTotal"] == job["docsChanged"] == ROWS
    listing = underway("jobs", "list", "--all", "--uri", shared_set.uri).stdout
    assert f"Job {job['id']}: update of {db.c.full_name}" in listing


def test_a_delete_takes_ids_of_every_type(shared_set, db):
    makers = [int, float, str, lambda i: {"k": i}, lambda i: ObjectId()]
    ids = [None, True, *(makers[i % 5](i) for i in range(2 * ROWS))]
    db.c.insert_many(
        {"_id": [id_, {"long": "x" * 500, "i": i}][i % 3 == 2], "odd": i % 2}
        for i, id_ in enumerate(ids)
    )
    db.c.update_many({}, {"$set": {"pad": "x" * 500}}, **AS_JOB)
    assert (
        db.c.delete_many({"odd": {"$gte": 0}, "_id": {"$ne": None}}, **AS_JOB).deleted_count
        == len(ids) - 1
    )
    assert db.c.distinct("_id") == [None]
    assert (last_job(shared_set)["kind"], last_job(shared_set)["docsChanged"]) == (
        "delete",
        len(ids) - 1,
    )


def test_a_duplicate_key_stops_it_with_a_count(shared_set, db):
    load(db.c).update_one({"_id": 4000}, {"$set": {"twin": 7}})
    db.c.create_index("code", unique=True, sparse=True)
    with pytest.raises(DuplicateKeyError, match="after changing 4000 documents") as failure:
        db.c.update_many({}, [{"$set": {"n": 1, "code": {"$ifNull": ["$twin", "$_id"]}}}], **AS_JOB)
    assert failure.value.details["nModified"] == 4000
    assert counts(db.c) == {1: 4000, 0: ROWS - 4000}
    assert (last_job(shared_set)["phase"], last_job(shared_set)["code"]) == ("aborted", 11000)


@pytest.mark.parametrize("how", ["killOp", "controlJob", "drop"])
def test_an_operator_stops_it_with_a_count(shared_set, db, how):
    load(db.c)
    leader, admin = shared_set.leader(), shared_set.client.admin
    with ThreadPoolExecutor(1) as pool:
        statement = pool.submit(slow_increment, db.c)
        job = await_midway(leader)
        if how == "killOp":
            (op,) = admin.command({"currentOp": 1, "command.update": "c"})["inprog"]
            admin.command("killOp", op=op["opid"])
        elif how == "controlJob":
            admin.command("controlJob", job["id"], action="abort")
        else:
            db.c.drop()
        error = statement.exception()
    details = error.details if error else statement.result()["writeErrors"][0]
    changed = details["nModified"]
    assert details["code"] == (175 if how == "drop" else 11601)
    assert 0 < changed < ROWS
    assert counts(db.c) == ({} if how == "drop" else {1: changed, 0: ROWS - changed})
    assert (last_job(shared_set)["phase"], last_job(shared_set)["docsChanged"]) == (
        "aborted",
        changed,
    )
    with pytest.raises(OperationFailure, match="has ended"):
        admin.command("controlJob", job["id"], action="pause")


def test_its_time_limit_stops_it_with_a_count(shared_set, db):
    load(db.c)
    for limit_ms in (100 * 1.5**step for step in range(20)):
        with pytest.raises(ExecutionTimeout) as failure:
            slow_increment(db.c, maxTimeMS=int(limit_ms))
        changed = failure.value.details.get("nModified", 0)
        assert db.c.count_documents({"n": 1}) == changed
        if changed:
            break
    assert not shared_set.leader().jobs()


@pytest.mark.parametrize("ordered", [True, False])
def test_its_count_is_added_to_those_of_its_batch(shared_set, db, ordered):
    load(db.c)
    first, last = ({"q": {"_id": 0}, "u": {"$set": {name: 1}}} for name in ("first", "last"))
    job = {"q": {}, "u": [{"$set": {"n": {"$add": ["$n", slow_one(db.c)]}}}], "multi": True}
    batch = {"updates": [first, job, last], "ordered": ordered, **AS_JOB}
    with ThreadPoolExecutor(1) as pool:
        statement = pool.submit(db.command, "update", "c", **batch)
        midway = await_midway(shared_set.leader())
        shared_set.client.admin.command("controlJob", midway["id"], action="abort")
    reply = statement.result()
    assert [error["index"] for error in reply["writeErrors"]] == ([1] if ordered else [1, 2])
    assert reply["nModified"] == 1 + db.c.count_documents({"n": 1})
    assert reply["writeConcernError"]["code"] == 11601


@pytest.mark.parametrize(
    ("statements", "changed"),
    [
        ([UpdateMany({}, {"$inc": {"n": 1}})], [80]),
        ([UpdateMany({}, {"$set": {"in_pieces": "x" * 10_000}})], [80]),
        ([UpdateMany({"_id": 1}, {"$set": {"in_pieces": "x" * 800_000}})], [1]),
        ([UpdateMany({"_id": i}, {"$inc": {"n": 1}}) for i in (1, 1, -1, 2)], [1, 1, 1]),
        ([UpdateMany({"n": 7}, {"$inc": {"n": 1}}, upsert=True)], [1]),
        ([DeleteMany({"_id": {"$lt": 5}})], [5]),
        ([UpdateMany({}, {"$set": {"n": 0}})], []),
    ],
)
def test_one_that_needs_no_job_is_listed_if_it_changes_anything(
    shared_set, db, statements, changed
):
    db.c.insert_many({"_id": i, "n": 0} for i in range(80))
    db.c.bulk_write(statements, **AS_JOB)

    def listed(member):
        jobs = [job for job in member.jobs(all=True) if job["ns"] == db.c.full_name]
        return [(job["phase"], job["atomic"], job["docsChanged"]) for job in jobs]

    expected = [("done", True, count) for count in changed]
    assert listed(shared_set.leader()) == expected
    wait_until(lambda: all(listed(m) == expected for m in shared_set.members), "the followers")


def test_a_repeat_does_not_overtake_the_first_attempt(shared_set, db):
    """As when a client has lost its connection, and the leader has not noticed."""
    update = [{"$set": {"n": {"$add": ["$n", slow_one(load(db.c), seconds=1)]}}}]
    leader = shared_set.leader()
    with ThreadPoolExecutor(2) as pool:
        attempts = [pool.submit(db.c.update_many, {}, update, **AS_JOB) for _ in range(2)]
        while not all(attempt.done() for attempt in attempts):
            assert sum(job["ns"] == db.c.full_name for job in leader.jobs()) <= 1
            time.sleep(0.01)
    assert [attempt.result().modified_count for attempt in attempts] == [ROWS, ROWS]
    assert counts(db.c) == {2: ROWS}


def test_one_that_is_still_searching_is_listed(shared_set, db):
    load(db.c)
    zero = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$n", "in": "$$value"}}
    endless = {"q": {"$expr": {"$lt": [zero, 0]}}, "limit": 0}
    delete = {"delete": "c", "deletes": [endless], "$db": db.name, **AS_JOB}
    admin = shared_set.client.admin

    def listing(*flags):
        return underway("jobs", "list", "--all", "--uri", shared_set.uri, *flags).stdout

    def operations():
        return admin.command({"currentOp": 1, "command.delete": "c"})["inprog"]

    with Raw(shared_set.leader()) as connection:
        connection.send(message(delete))
        (op,) = wait_until(operations)
    try:
        assert f"delete of {db.c.full_name}" in listing()
        assert db.c.full_name in listing("--json")
    finally:
        admin.command("killOp", op=op["opid"])
    wait_until(lambda: db.c.full_name not in listing())


def send_until_listed(connection, command, is_listed):
    """A request that a listing overtakes is refused, and a driver sends it again. A refused one
    stays listed for 2 s, so only a longer silence shows that it is open."""

    def is_open():
        if not select.select([connection.socket], [], [], 2.5)[0]:
            return is_listed()
        assert connection.receive()["code"] == 262
        connection.send(message(command))
        return False

    connection.send(message(command))
    wait_until(is_open, "the open request")


def test_one_that_waits_for_a_thread_is_listed(make_set):
    leader = make_set(1, ["--threads", 1]).leader()
    admin = leader.client.admin
    load(leader.client.test.c)
    zero = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$n", "in": "$$value"}}
    endless = {"$expr": {"$lt": [zero, 0]}}

    def listed():
        return [each["ns"] for each in admin.command("listJobs", all=True)["openRequests"]]

    def send(query):
        delete = {"delete": "c", "deletes": [{"q": query, "limit": 0}], "$db": "test", **AS_JOB}
        expected = [*listed(), "test.c"]
        with Raw(leader) as connection:
            send_until_listed(connection, delete, lambda: listed() == expected)

    try:
        send(endless)
        send(endless | {"absent": {"$nin": list(range(5000))}})  # Too large for a network thread.
    finally:
        for op in admin.command({"currentOp": 1, "command.delete": "c"})["inprog"]:
            admin.command("killOp", op=op["opid"])
    wait_until(lambda: not listed())


@pytest.mark.parametrize("statements", [1, 1001], ids=["read late", "parsed in a pool"])
def test_one_whose_client_left_before_it_was_listed_does_not_run(make_set, statements):
    """Its client may have repeated it. One that wanted no answer has not given up, though."""
    leader = make_set(1).leader()
    invoices = leader.client.test.c
    invoices.insert_one({"_id": 1})

    def increment(field):
        step = {"q": {}, "u": {"$inc": {field: 1}}, "multi": True}
        idle = [{"q": {"_id": 2}, "u": {}}] * (statements - 1)  # They must fit a socket's buffer.
        return {"update": "c", "updates": [step, *idle], "$db": "test", **AS_JOB}

    def leave(connection):
        fin_wait_2 = b"\5"  # The member's kernel has acknowledged the end of the stream.
        link = connection.socket
        link.shutdown(socket.SHUT_WR)
        wait_until(lambda: link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == fin_wait_2)

    with Raw(leader) as impatient, Raw(leader) as careless:
        leader.pause()
        impatient.send(message(increment("abandoned")))
        unacknowledged = increment("unacknowledged") | {"writeConcern": {"w": 0}}
        careless.send(message(unacknowledged, flags=MORE_TO_COME))
        leave(impatient)
        leave(careless)
        leader.resume()
        assert not impatient.receive()["ok"]
    wait_until(lambda: "unacknowledged" in invoices.find_one())
    assert invoices.find_one() == {"_id": 1, "unacknowledged": 1}
    wait_until(lambda: not leader.client.admin.command("listJobs", all=True)["openRequests"])


def test_a_successor_finishes_the_same_statement(make_set):
    """With its variables, on its documents, and with no second look at those it has changed."""
    members = make_set(3, SMALL_ATOMIC)
    db, leader = members.client.shop, members.leader()
    load(db.c).create_index("pad")
    update = {
        "q": {"$expr": {"$divide": [1, {"$subtract": [1, "$n"]}]}},
        "u": [{"$set": {"n": slow_one(db.c), "at": "$$NOW", "lot": "$$lot"}}],
        "multi": True,
        "hint": "pad_1",
    }
    began = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, microsecond=0)
    with ThreadPoolExecutor(1) as pool:
        statement = pool.submit(
            db.command, "update", "c", updates=[update], let={"lot": {"$rand": {}}}, **AS_JOB
        )
        await_midway(leader)
        db.c.insert_one({"_id": "later", "n": 0})
        db.c.drop_index("pad_1")
        leader.kill()
        assert statement.exception()
    # A repeat waits for it, and only then finds that its index is gone.
    (error,) = wait_until(
        lambda: db.command("update", "c", updates=[update], let={"lot": {"$rand": {}}}, **AS_JOB)
    )["writeErrors"]
    assert "hint" in error["errmsg"]
    assert counts(db.c) == {1: ROWS, 0: 1}
    (at,) = db.c.distinct("at")
    assert at >= began and len(db.c.distinct("lot")) == 1
    assert (last_job(members)["phase"], last_job(members)["resumes"]) == ("done", 1)
