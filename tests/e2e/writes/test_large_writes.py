"""A large write is logged in pieces, among other writes, and is still one atomic change."""

import contextlib
import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from hammer import Hammer
from harness import underway, wait_until
from metered import Metered
from pymongo import ReadPreference, ReturnDocument, UpdateMany, UpdateOne
from pymongo.errors import DuplicateKeyError, PyMongoError

DOCUMENTS = 4000
HUGE = " ".join(map(str, range(450_000)))  # 3 MB.


def fill(collection):
    collection.create_index(["round", "hits"])
    documents = ({"_id": i, "firm": i % 9, "round": 0, "hits": 0} for i in range(DOCUMENTS))
    collection.insert_many(documents)


def entries_logged(db, write):
    def applied():
        return db.client.admin.command("replSetGetStatus")["applied"]

    with db.client.start_session() as session:
        db.marks.insert_one({}, session=session)
        before = applied()
        write(session)
        return applied() - before


def assert_members_agree(members, db):
    members.wait_until_caught_up()
    copies = []
    for member in members.running():
        own = member.client[db.name]
        assert own.command("validate", "c")["valid"]
        copies.append(list(own.c.find().sort("_id")))
        assert own.c.estimated_document_count() == len(copies[-1])
    assert all(copy == copies[0] for copy in copies)


def check_one_round(collection):
    """By the index and by the documents, on any member."""
    anywhere = collection.with_options(read_preference=ReadPreference.NEAREST)
    assert len(anywhere.distinct("round")) == 1
    groups = list(anywhere.aggregate([{"$sortByCount": {"$add": ["$round", 0]}}]))
    assert [group["count"] for group in groups] == [DOCUMENTS]


def hit(collection):
    collection.update_one({"_id": random.randrange(DOCUMENTS)}, {"$inc": {"hits": 1}})


def hits(collection):
    return sum(document["hits"] for document in collection.find())


def test_small_changes_to_a_large_document_are_logged_alone(db):
    text = HUGE[:1_500_000]
    db.c.insert_one({"_id": 1, "state": "new", "text": text, "notes": []})
    change = {"$set": {"state": "paid in full"}, "$push": {"notes": "thanks"}}
    assert entries_logged(db, lambda session: db.c.update_one({}, change, session=session)) < 3
    assert db.c.find_one() == {"_id": 1, "state": "paid in full", "text": text, "notes": ["thanks"]}


def test_members_agree_on_a_large_document_that_every_kind_of_write_changes(make_set):
    members = make_set(3)
    db = members.client.test
    db.c.create_index("hits")
    db.c.insert_one({"_id": 1, "hits": 0, "skus": list(range(9000)), "seen": []})
    change = {"$inc": {"hits": 1}, "$push": {"seen": "x"}}

    def in_transaction():
        with members.client.start_session() as session:
            session.with_transaction(lambda s: db.c.update_one({"_id": 1}, change, session=s))

    writes = [
        lambda: db.c.update_one({"_id": 1}, change),
        lambda: db.c.update_many({"hits": {"$gte": 0}}, change),
        lambda: db.c.find_one_and_update({}, change, sort=[("hits", 1)]),
        lambda: db.c.bulk_write([UpdateOne({"_id": 1}, change)] * 2),
        in_transaction,
    ]
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(lambda write: write(), writes * 30))
    members.followers()[0].restart()
    members.wait_until_healthy()
    assert db.c.find_one() == {
        "_id": 1,
        "hits": 180,
        "skus": list(range(9000)),
        "seen": ["x"] * 180,
    }
    assert_members_agree(members, db)


def test_large_changes_take_many_entries(db):
    fill(db.c)
    for write in (
        lambda session: db.huge.insert_one({"text": HUGE}, session=session),
        lambda session: db.c.update_many({}, {"$inc": {"round": 1}}, session=session),
        lambda session: db.c.delete_many({}, session=session),
    ):
        assert entries_logged(db, write) >= 4
    assert db.huge.find_one()["text"] == HUGE


@pytest.mark.parametrize("layout", [{}, {"storageFormat": 2, "clusterBy": "round"}])
def test_an_update_is_atomic_and_loses_no_write_that_passed_it(shared_set, db, layout):
    db.command("create", "c", **layout)
    fill(db.c)
    with Hammer(lambda: hit(db.c)) as writers, Hammer(lambda: check_one_round(db.c)):
        for _ in range(8):
            assert db.c.update_many({}, {"$inc": {"round": 1}}).modified_count == DOCUMENTS
    assert db.c.distinct("round") == [8] and hits(db.c) == writers.calls
    assert_members_agree(shared_set, db)


def test_an_update_of_100_000_invoices_is_never_seen_half_done(db):
    db.c.create_index("round")
    db.c.insert_many({"_id": i, "round": 0, "hits": 0, "memo": "x" * 1000} for i in range(100_000))

    def rewrite_and_look():
        first = random.randrange(99_900)
        some = {"_id": {"$gte": first, "$lt": first + 100}}
        assert db.c.update_many(some, {"$inc": {"hits": 1}}).modified_count == 100
        assert len(db.c.distinct("round")) == 1

    with Hammer(rewrite_and_look, threads=2) as others:
        assert db.c.update_many({}, {"$inc": {"round": 1}}).modified_count == 100_000
    totals = db.c.aggregate([{"$group": {"_id": "$round", "hits": {"$sum": "$hits"}}}])
    assert list(totals) == [{"_id": 1, "hits": 100 * others.calls}]


def test_more_large_updates_than_threads_take_turns(make_set):
    db = make_set(1, ["--threads", 1]).client.shop
    db.c.insert_many({"n": 0, "pad": "x" * 100_000} for _ in range(200))
    with ThreadPoolExecutor(12) as pool:
        results = pool.map(lambda _: db.c.update_many({}, {"$inc": {"n": 1}}), range(12))
        assert [result.modified_count for result in results] == [200] * 12
    assert db.c.distinct("n") == [12]


def open_one_of_two(collection, **fields):
    """Returns a write after which the other is the open one. They lie at both ends of a scan."""
    collection.insert_many(
        {"_id": key, "open": key < 0, "fees": 0, **fields} for key in (-1, 10**9)
    )
    swap = [{"$set": {"open": {"$not": "$open"}}}]
    return lambda: collection.update_many({"_id": {"$in": [-1, 10**9]}}, swap)


@pytest.mark.parametrize("verb", ["update_many", "update_one"])
def test_a_costly_filter_misses_no_match(db, verb):
    fill(db.c)
    costly = {"open": True, "$expr": {"$gt": [{"$size": {"$range": [0, "$size"]}}, 0]}}
    with Hammer(open_one_of_two(db.c, size=200_000)):
        for _ in range(15):
            assert getattr(db.c, verb)(costly, {"$inc": {"fees": 1}}).modified_count == 1


def test_a_scan_misses_no_match_however_much_others_write(db):
    """Others write more than the tail keeps, and more documents than a scan recalls."""
    swap = open_one_of_two(db.c, size=1)
    db.c.insert_many({"_id": i, "size": 500_000} for i in range(300))
    slow = {"$expr": {"$and": [{"$size": {"$range": [0, "$size"]}}, "$open"]}}

    def flood():
        db.other.insert_many({"pad": "x" * 400_000} for _ in range(40))
        db.other.delete_many({})
        db.c.insert_many({"size": 0} for _ in range(20_000))

    with Hammer(swap, threads=1), Hammer(flood, threads=2):
        assert db.c.update_many(slow, {"$inc": {"fees": 1}}).modified_count == 1


def test_a_delete_takes_exactly_what_matches_at_its_commit(shared_set, db):
    fill(db.c)
    ids, spared, late = itertools.count(), [], []

    def disturb():
        number = next(ids)
        if db.c.update_one({"_id": number}, {"$set": {"round": 1}}).matched_count:
            spared.append(number)
        with db.client.start_session() as session:
            db.c.insert_one({"_id": f"late{number}", "round": 0}, session=session)
            late.append((f"late{number}", session.operation_time))

    with db.client.start_session() as session, Hammer(disturb):
        wait_until(lambda: late)
        deleted = db.c.delete_many({"round": 0}, session=session).deleted_count
        committed = session.operation_time
    after = [name for name, time in late if time > committed]
    assert {document["_id"] for document in db.c.find()} == {*spared, *after}
    assert deleted == DOCUMENTS - len(spared) + len(late) - len(after)
    assert_members_agree(shared_set, db)


def test_unique_keys_are_judged_over_all_pieces(shared_set, db):
    db.c.create_index("k", unique=True)
    db.c.insert_many({"_id": i, "k": i} for i in range(DOCUMENTS))
    assert db.c.update_many({}, {"$inc": {"k": 1}}).modified_count == DOCUMENTS
    with pytest.raises(DuplicateKeyError):
        db.c.update_many({"_id": {"$gt": 0}}, {"$inc": {"k": -1}})
    assert [document["k"] for document in db.c.find().sort("_id")] == [*range(1, DOCUMENTS + 1)]
    assert_members_agree(shared_set, db)


@pytest.mark.parametrize("selector", [{"_id": 1}, {"name": "huge"}])
def test_racing_writers_of_a_huge_document_each_see_their_own_version(db, selector):
    db.c.insert_one({"_id": 1, "name": "huge", "n": 0, "text": HUGE})
    seen = []

    def increment():
        after = ReturnDocument.AFTER
        found = db.c.find_one_and_update(selector, {"$inc": {"n": 1}}, return_document=after)
        assert found["text"] == HUGE
        seen.append(found["n"])

    with Hammer(increment):
        wait_until(lambda: len(seen) >= 12)
    assert sorted(seen) == [*range(1, len(seen) + 1)]


def test_updates_go_on_through_a_build_a_migration_and_drops(make_set):
    members = make_set(1)  # Among more, a leader whose build lags hands over.
    db = members.client.shop
    fill(db.c)

    def churn():
        db.dropped.insert_many({"n": 0} for _ in range(1500))
        db.dropped.update_many({}, {"$inc": {"n": 1}})
        db.dropped.drop()

    with (
        Hammer(lambda: db.c.update_many({}, {"$inc": {"round": 1}}), threads=1) as updates,
        Hammer(churn, threads=1),
    ):
        db.c.create_index([("firm", 1), ("round", -1)])
        underway("migrate", "--uri", members.uri, "shop.c", "--to", "2", "--cluster-by", "round")
    assert db.c.distinct("round") == [updates.calls]
    assert_members_agree(members, db)


def test_a_collection_may_be_dropped_between_pieces(shared_set, db):
    with Hammer(lambda: db.c.update_many({}, {"$inc": {"n": 1}})):
        for _ in range(10):
            db.c.drop()
            db.c.insert_many({"n": 0} for _ in range(2000))
    assert_members_agree(shared_set, db)


def test_batches_of_large_updates_beside_searches_keep_their_pieces_apart(make_set):
    """KB2070. Between two statements a batch leaves the pool of large writes, and may find the
    pool of searches full."""
    db = make_set(1).client.shop
    db.slow.insert_many({"n": n} for n in range(100))
    slow = {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$add": [2000, "$n"]}]}}, 0]}}

    def rewrite(collection):
        collection.insert_many({"pad": "x" * 500} for _ in range(200))
        for _ in range(6):
            pads = [random.randbytes(10_000) for _ in range(3)]
            collection.bulk_write([UpdateMany({}, {"$set": {"pad": pad}}) for pad in pads])
            assert collection.count_documents({"pad": pads[-1]}) == 200

    with Hammer(lambda: db.slow.delete_many(slow), threads=2), ThreadPoolExecutor(4) as pool:
        list(pool.map(rewrite, [db[f"c{n}"] for n in range(4)]))


def test_killed_leaders_leave_all_of_a_change_or_none(make_set):
    members = make_set(3)
    db = members.client.shop
    fill(db.c)
    db.huge.insert_one({"_id": 1, "n": 0, "text": HUGE})
    done = {"many": [], "huge": []}

    def attempt(name, write):
        done[name].append(False)
        with contextlib.suppress(PyMongoError):
            write()
            done[name].append(True)

    def write():
        attempt("many", lambda: db.c.update_many({}, {"$inc": {"round": 1}}))
        attempt("huge", lambda: db.huge.update_one({"_id": 1}, {"$inc": {"n": 1}}))

    with Hammer(write):
        for _ in range(3):
            so_far = sum(done["many"])
            wait_until(lambda so_far=so_far: sum(done["many"]) > so_far + 1)
            leader = members.leader()
            leader.kill()
            leader.start()
            members.wait_until_healthy()
    check_one_round(db.c)
    for name, stored in (("many", db.c.find_one()["round"]), ("huge", db.huge.find_one()["n"])):
        assert done[name].count(True) <= stored <= done[name].count(False)
    assert_members_agree(members, db)


def test_large_statements_in_a_row_never_settle_in_one_step(make_set):
    member = Metered(make_set)
    invoices = member.client.shop.invoices
    for field in "firm", "a", "b":
        invoices.create_index(field)
    invoices.insert_many({"firm": i % 5, "a": i, "b": -i} for i in range(25_000))
    invoices.insert_many({"firm": 5 + i % 5, "a": i, "b": -i} for i in range(6000))
    for firm in range(5):
        assert invoices.delete_many({"firm": firm}).deleted_count == 5000
        assert invoices.delete_many({"firm": 5 + firm}).deleted_count == 1200
    assert member["large_commits_total"] == 10
    assert member["large_commit_forced_keys_total"] == 0


def test_a_follower_that_settles_is_not_taken_to_report_on_jobs(make_set):
    """KB2080."""
    members = make_set(3)
    collection = members.client.shop.c
    collection.create_index("n")
    collection.insert_many({"n": 0} for _ in range(10_000))
    with Hammer(lambda: [member.client.shop.c.find_one() for member in members.members], threads=1):
        for _ in range(4):
            assert collection.update_many({}, {"$inc": {"n": 1}}).modified_count == 10_000
    assert not [member for member in members.members if "job report" in member.log()]
