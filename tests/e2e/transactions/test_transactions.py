"""Multi-document transactions, as a stock driver runs them."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from hammer import Hammer
from harness import underway, wait_until
from pymongo import ReturnDocument
from pymongo.errors import BulkWriteError, DuplicateKeyError, OperationFailure

WRITE_CONFLICT, NO_SUCH_TRANSACTION, TOO_LARGE, NOT_SUPPORTED = 112, 251, 257, 263


@pytest.fixture
def begin(db):
    """Starts a transaction in a session of its own."""
    sessions = []

    def start():
        sessions.append(db.client.start_session())
        sessions[-1].start_transaction()
        return sessions[-1]

    yield start
    for session in sessions:
        session.end_session()


def assert_transient(code, action):
    with pytest.raises(OperationFailure) as failure:
        action()
    assert failure.value.code == code
    assert failure.value.has_error_label("TransientTransactionError")


def issue(db, firm, reads_first=False):
    """Returns how many tries it took."""
    tries = []

    def callback(session):
        tries.append(1)
        if reads_first:
            db.firms.find_one({"_id": firm}, session=session)
        number = db.counters.find_one_and_update(
            {"_id": firm},
            {"$inc": {"n": 1}},
            upsert=True,
            return_document=ReturnDocument.AFTER,
            session=session,
        )["n"]
        db.invoices.insert_one({"firm": firm, "number": number}, session=session)

    with db.client.start_session() as session:
        session.with_transaction(callback)
    return len(tries)


def test_writes_appear_together_across_databases_or_not_at_all(db, begin):
    other = db.client[db.name + "_ledger"].lines
    db.c.insert_many([{"_id": 1, "n": 0}, {"_id": 2}])
    for ending in ("abort_transaction", "commit_transaction"):
        session = begin()
        db.c.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=session)
        db.c.delete_one({"_id": 2}, session=session)
        other.insert_one({"_id": 1}, session=session)
        assert other.count_documents({}, session=session) == 1
        assert (list(db.c.find()), list(other.find())) == ([{"_id": 1, "n": 0}, {"_id": 2}], [])
        getattr(session, ending)()
    assert (list(db.c.find()), list(other.find())) == ([{"_id": 1, "n": 1}], [{"_id": 1}])
    assert db.c.estimated_document_count() == 1


@pytest.mark.parametrize("clustered", [False, True])
def test_it_reads_its_snapshot_and_its_own_writes_by_every_plan(shared_set, db, begin, clustered):
    db.c.insert_many({"_id": i, "firm": i % 3, "tags": i, "pad": "x" * 300} for i in range(9000))
    db.c.create_index("tags")
    if clustered:
        underway(
            "migrate", "--uri", shared_set.uri, db.c.full_name, "--to", 2, "--cluster-by", "firm"
        )
    model = {d["_id"]: d for d in db.c.find()}
    session = begin()
    assert db.c.find_one({"_id": 0}, session=session)
    db.c.insert_one({"_id": "outside", "firm": 1, "tags": 5})
    db.c.update_many({"_id": {"$gte": 8000}}, {"$set": {"firm": 7}})

    cursor = db.c.find({"tags": {"$lt": 10}}, session=session, batch_size=2, sort=[("tags", 1)])
    next(cursor)
    model[-1] = {"_id": -1, "firm": [1, 2], "tags": [5, 7000]}
    db.c.insert_one(model[-1], session=session)
    assert (
        db.c.update_many(
            {"tags": {"$in": [3, 4]}}, {"$set": {"firm": 1, "tags": 6}}, session=session
        ).modified_count
        == 2
    )
    db.c.update_one({"_id": 3}, {"$set": {"tags": 5}}, session=session)
    assert db.c.delete_many({"tags": 6}, session=session).deleted_count == 2
    model[3] |= {"firm": 1, "tags": 5}
    del model[4], model[6]
    assert [d["_id"] for d in cursor] == list(range(1, 10))

    def holds(value, wanted):
        return wanted in (value if isinstance(value, list) else [value])

    for field, wanted in [("tags", 5), ("tags", 6), ("tags", 7000), ("firm", 1), ("firm", 7)]:
        expected = sorted(i for i, d in model.items() if holds(d[field], wanted))
        for hint in ("tags_1", "_id_", [("$natural", 1)], None):
            found = db.c.find({field: wanted}, {"_id": 1}, hint=hint, session=session)
            assert sorted(d["_id"] for d in found) == expected
    assert db.c.count_documents({"tags": {"$gt": 6999, "$lt": 6}}, session=session) == 1
    assert db.c.count_documents({}, session=session) == len(model)
    joined = {"from": "c", "localField": "tags", "foreignField": "tags", "as": "same"}
    (row,) = db.c.aggregate([{"$match": {"_id": 5}}, {"$lookup": joined}], session=session)
    assert sorted(d["_id"] for d in row["same"]) == [-1, 3, 5]
    session.commit_transaction()
    assert db.c.find_one({"_id": 3}) == model[3]
    assert db.command("validate", "c")["valid"]


def test_the_first_writer_of_a_document_wins(db, begin):
    db.c.insert_many({"_id": i, "n": 0} for i in range(3))
    bump = {"$inc": {"n": 1}}
    first, second = begin(), begin()
    db.c.update_one({"_id": 0}, bump, session=first)
    assert_transient(WRITE_CONFLICT, lambda: db.c.update_one({"_id": 0}, bump, session=second))
    assert_transient(NO_SUCH_TRANSACTION, second.commit_transaction)
    first.commit_transaction()

    has_read = begin()
    db.c.find_one({"_id": 1}, session=has_read)
    db.c.update_one({"_id": 1}, bump)
    assert_transient(WRITE_CONFLICT, lambda: db.c.update_one({"_id": 1}, bump, session=has_read))

    overtaken = begin()
    db.c.update_one({"_id": 2}, bump, session=overtaken)
    db.c.update_one({"_id": 2}, bump)
    assert_transient(WRITE_CONFLICT, overtaken.commit_transaction)
    assert db.c.distinct("n") == [1]


def test_unique_keys_hold_within_and_between_transactions(db, begin):
    db.c.create_index("code", unique=True)
    db.c.insert_many([{"_id": 1, "code": "a"}, {"_id": 2, "code": "b"}])
    swapping = begin()
    for id_, code in [(1, "spare"), (2, "a"), (1, "b")]:
        db.c.update_one({"_id": id_}, {"$set": {"code": code}}, session=swapping)
    swapping.commit_transaction()

    for duplicate in ({"code": "a"}, {"code": "own"}, {"_id": 1}):
        failing = begin()
        db.c.insert_one({"code": "own"}, session=failing)
        with pytest.raises(DuplicateKeyError):
            db.c.insert_one(duplicate, session=failing)
        assert_transient(NO_SUCH_TRANSACTION, failing.commit_transaction)

    rivals = [begin(), begin()]
    for session in rivals:
        db.c.insert_one({"code": "c"}, session=session)
    rivals[0].commit_transaction()
    assert_transient(WRITE_CONFLICT, rivals[1].commit_transaction)
    assert [d["code"] for d in db.c.find().sort("_id")] == ["b", "a", "c"]


@pytest.mark.parametrize("reads_first", [False, True])
def test_a_counter_queues_and_has_no_gap(db, reads_first):
    issue(db, 1)
    with ThreadPoolExecutor(8) as pool:
        tries = list(pool.map(lambda _: issue(db, 1, reads_first), range(200)))
    assert sorted(d["number"] for d in db.invoices.find()) == list(range(1, 202))
    assert sorted(tries)[len(tries) // 2] <= 1 + reads_first


def test_a_deadlock_aborts_one_of_the_two(db, begin):
    db.c.insert_many({"_id": i, "by": ""} for i in range(2))
    sessions = [begin(), begin()]

    def write(who, id_):
        db.c.update_one({"_id": id_}, {"$set": {"by": who}}, session=sessions[who])

    def finish(who):
        write(who, 1 - who)
        sessions[who].commit_transaction()

    write(0, 0)
    write(1, 1)
    with ThreadPoolExecutor(2) as pool:
        errors = [run.exception() for run in [pool.submit(finish, who) for who in range(2)]]
    (winner,) = (who for who in range(2) if not errors[who])
    assert errors[1 - winner].code == WRITE_CONFLICT
    assert db.c.distinct("by") == [winner]


def test_a_client_that_vanishes_holds_nobody_for_long(db, begin):
    issue(db, 1)
    vanished = begin()
    db.counters.update_one({"_id": 1}, {"$inc": {"n": 100}}, session=vanished)
    began = time.monotonic()
    issue(db, 1)
    assert time.monotonic() - began < 50  # Its lifetime is 60 s.
    assert_transient(NO_SUCH_TRANSACTION, vanished.commit_transaction)
    assert db.invoices.distinct("number") == [1, 2]


@pytest.mark.parametrize("command", ["killSessions", "endSessions", "killAllSessions"])
def test_ending_its_session_aborts_it(db, begin, command):
    session = begin()
    db.c.insert_one({}, session=session)
    db.client.admin.command(command, [] if "All" in command else [session.session_id])
    assert_transient(NO_SUCH_TRANSACTION, lambda: db.c.find_one(session=session))
    assert db.c.count_documents({}) == 0


def test_a_cursor_ends_with_its_transaction(db, begin):
    session = begin()
    db.c.insert_many(({} for _ in range(5)), session=session)
    cursor = db.c.find(session=session, batch_size=2)
    next(cursor)
    session.abort_transaction()
    with pytest.raises(OperationFailure, match="transaction has ended"):
        list(cursor)


def test_what_it_may_not_do_is_refused(db, begin):
    session = begin()
    with pytest.raises((BulkWriteError, OperationFailure)) as failure:
        db.c.insert_many(({"pad": "x" * 1_000_000} for _ in range(18)), session=session)
    assert failure.value.code == TOO_LARGE
    assert not failure.value.has_error_label("TransientTransactionError")
    assert_transient(NO_SUCH_TRANSACTION, session.commit_transaction)
    with pytest.raises(OperationFailure) as failure:
        db.c.create_index("a", session=begin())
    assert failure.value.code == NOT_SUPPORTED
    assert db.c.count_documents({}) == 0


def test_it_spans_a_build_and_a_migration_without_holding_them(shared_set, db, begin):
    db.c.insert_many({"_id": i, "firm": i % 5, "code": i} for i in range(100))
    fine, duplicating, orphaned = begin(), begin(), begin()
    db.c.update_many({"firm": 1}, {"$inc": {"firm": 10, "code": 1000}}, session=fine)
    db.c.insert_one({"code": 0}, session=duplicating)
    db.gone.insert_one({}, session=orphaned)
    db.c.create_index("code", unique=True)
    underway("migrate", "--uri", shared_set.uri, db.c.full_name, "--to", 2, "--cluster-by", "firm")
    db.gone.drop()
    db.c.delete_one({"_id": 2}, session=fine)
    assert db.c.count_documents({"code": {"$gt": 999}}, session=fine) == 20
    fine.commit_transaction()
    assert_transient(WRITE_CONFLICT, duplicating.commit_transaction)
    assert_transient(WRITE_CONFLICT, orphaned.commit_transaction)
    assert db.c.count_documents({"code": {"$gt": 999}}, hint="code_1") == 20
    shared_set.wait_until_caught_up()
    for member in shared_set.members:
        assert member.client[db.name].command("validate", "c")["valid"]


def test_a_commit_runs_once_and_is_found_by_the_next_leader(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_one({"_id": 1, "n": 0})
    with members.client.start_session() as done, members.client.start_session() as open_:
        done.start_transaction()
        db.c.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=done)
        done.commit_transaction()
        open_.start_transaction()
        db.c.update_one({"_id": 1}, {"$inc": {"n": 10}}, session=open_)
        members.leader().kill()
        wait_until(lambda: db.c.find_one())
        done.commit_transaction()
        assert_transient(NO_SUCH_TRANSACTION, open_.commit_transaction)
        with pytest.raises(OperationFailure, match="needs a txnNumber"):
            db.command("find", "c", autocommit=False)
        with pytest.raises(OperationFailure, match="startTransaction needs"):
            db.command("insert", "c", documents=[{}], startTransaction=True, txnNumber=Int64(9))
    assert db.c.find_one()["n"] == 1


def test_a_snapshot_session_adds_up_on_every_member(shared_set, db):
    db.a.insert_one({"_id": 1, "n": 0})
    db.b.insert_one({"_id": 1, "n": 0})

    def transfer(session):
        db.a.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=session)
        db.b.update_one({"_id": 1}, {"$inc": {"n": -1}}, session=session)

    def step():
        with db.client.start_session() as session:
            session.with_transaction(transfer)

    client = shared_set.new_client(readPreference="nearest", localThresholdMS=10_000)
    own, seen = client[db.name], set()
    shared_set.wait_until_caught_up()
    with Hammer(step, threads=2):
        while len(seen) < 20:
            with client.start_session(snapshot=True) as session:
                n = own.a.find_one(session=session)["n"]
                assert own.b.distinct("n", session=session) == [-n]
                assert next(own.b.aggregate([], session=session))["n"] == -n
                seen.add(n)
    with db.client.start_session(snapshot=True) as session:
        assert db.a.find_one(session=session) == db.a.find_one()
    past = {
        "level": "snapshot",
        "atClusterTime": db.command("insert", "a", documents=[{}])["operationTime"],
    }
    db.a.insert_one({})
    with pytest.raises(OperationFailure) as failure:
        db.command("find", "a", readConcern=past)
    assert failure.value.code == 239


def test_a_snapshot_session_keeps_its_snapshot_through_cursors_and_counts(db):
    db.c.insert_many({"_id": i} for i in range(300))
    with db.client.start_session(snapshot=True) as session:
        assert db.c.count_documents({}, session=session) == 300
        concern = {"level": "snapshot", "atClusterTime": session.operation_time}
        db.c.delete_many({})
        assert len(list(db.c.find(session=session))) == 300
        with db.c.find(session=session) as cursor:
            assert next(cursor) == {"_id": 0}
    assert db.command("count", "c", readConcern=concern)["n"] == 300
