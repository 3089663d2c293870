"""The old set never answers for a firm that has moved, and a move passes over nothing."""

import datetime
import json

import pytest
from harness import underway, wait_until
from limits.test_old_costly_entries import upgrade
from mirror_tools import BLOCKED, documents
from pymongo import IndexModel
from refusals import refused
from write_blocks import blocks, fails, lift_by_hand, move

FIRM = {"firm": 42}
WHERE = ("--where", json.dumps(FIRM))
COUNTERS = ("--key", "shop.counters=_id")
BY_ID = [("_id", 1)]
INVOICES = [
    {"_id": n, "firm": (1, 42, 7)[n % 3], "customer": n % 5, "total": n, "memo": f"due w{n % 4}"}
    for n in range(300)
]
OF_TWO_FIRMS = {"_id": 300, "firm": [7, 42], "customer": 0, "total": 1000}


def fill(db, invoices):
    """`c` has indexes, `plain` has none, and `clustered` is in format 2."""
    indexes = ([("firm", 1), ("total", 1)], [("customer", 1), ("total", -1)], [("memo", "text")])
    db.c.create_indexes([IndexModel(each) for each in indexes])
    db.command("create", "clustered", storageFormat=2, clusterBy="firm")
    for name in ("c", "plain", "clustered"):
        db[name].insert_many(invoices)
    db.command("create", "renamed", viewOn="c", pipeline=[{"$set": {"firm": {"$max": "$firm"}}}])


def in_transaction(db, work):
    with db.client.start_session() as session:
        return session.with_transaction(work)


def joined(name, path, *ids):
    join = {"from": name, "localField": "k", "foreignField": path, "as": "found"}
    size = {"$project": {"n": {"$size": "$found"}}}
    return [{"$documents": [{"k": each} for each in ids]}, {"$lookup": join}, size]


def answers(db):
    """Of every kind of reader, none of which names the firm 42."""
    found = {"view": list(db.renamed.find(sort=BY_ID))}
    found["text"] = sorted(row["_id"] for row in db.c.find({"$text": {"$search": "w1"}}))
    found["text count"] = db.command("count", "c", query={"$text": {"$search": "due"}})["n"]
    for name in ("c", "plain", "clustered"):
        c = db[name]
        first = {"$group": {"_id": "$customer", "top": {"$first": "$total"}}}
        graph = {"from": name, "startWith": 1, "connectFromField": "customer"}
        graph |= {"connectToField": "_id", "as": "found"}
        pipelines = [
            [{"$group": {"_id": None, "sum": {"$sum": "$total"}}}],
            [{"$sort": {"customer": 1, "total": -1}}, first],
            [{"$sample": {"size": 1000}}, {"$count": "n"}],
            [{"$unionWith": name}, {"$count": "n"}],
            [{"$sort": {"_id": 1}}, {"$limit": 1}, {"$graphLookup": graph}],
        ]
        joins = [joined(name, "_id", 0, 1, 2), joined(name, "total", *range(20))]
        found[name] = {
            "all": list(c.find(sort=BY_ID, batch_size=50)),
            "by id": [c.find_one(n) for n in (0, 1, 2, 300)],
            "ids": list(c.find({"_id": {"$in": [0, 1, 2]}}, sort=BY_ID)),
            "id range": list(c.find().hint("_id_").min([("_id", 10)]).max([("_id", 20)])),
            # A member keeps the head of a group once it has been read a few times.
            "head": [list(c.find({"customer": 1}).sort("total", -1).limit(3)) for _ in range(20)],
            "covered": list(c.find({"customer": 0}, {"_id": 0, "total": 1}).sort("total", -1)),
            "either": list(c.find({"$or": [{"customer": 1}, {"_id": 4}]}, sort=BY_ID)),
            "range": list(c.find({"firm": {"$gt": 1}}, sort=BY_ID, skip=5, limit=10)),
            "other firm": list(c.find({"firm": 7}, sort=BY_ID)),
            "negation": c.count_documents({"firm": {"$ne": 42}}),
            "counts": [c.estimated_document_count(), c.count_documents({})],
            "distinct": [c.distinct(path) for path in ("firm", "total")],
            "pipelines": [list(c.aggregate(each)) for each in pipelines],
            "joins": [list(db.aggregate(each)) for each in joins],
            "transaction": in_transaction(db, lambda s, c=c: c.count_documents({}, session=s)),
        }
    return found


def assert_refuses_the_firm(db, naming="has moved to the set new"):
    filters = [
        FIRM,
        {"firm": 42.0, "total": {"$gt": 5}},
        {"firm": {"$in": [1, 42]}},
        {"$or": [{"customer": 1}, FIRM]},
        {"firm": {"$elemMatch": {"$eq": 42}}},
        {"$expr": {"$eq": ["$firm", 42]}},
        {"$expr": {"$in": ["$firm", [1, 42]]}},
    ]
    requests = [
        lambda where: db.c.find_one(where),
        lambda where: db.missing.find_one(where),
        lambda where: db.renamed.find_one(where),
        lambda where: next(db.c.find(where).hint("_id_").min([("_id", 0)])),
        lambda where: db.command("count", "clustered", query=where),
        lambda where: db.c.distinct("total", where),
        lambda where: db.c.aggregate([{"$limit": 9}, {"$facet": {"a": [{"$match": where}]}}]),
        lambda where: db.c.aggregate(
            [{"$unionWith": {"coll": "c", "pipeline": [{"$match": where}]}}]
        ),
        lambda where: in_transaction(db, lambda session: db.c.find_one(where, session=session)),
        lambda where: db.c.update_many(where, {"$set": {"late": True}}),
    ]
    for where in filters:
        for request in requests:
            with refused(BLOCKED, naming):
                request(where)
    with refused(BLOCKED, naming):
        list(db.aggregate(joined("plain", "firm", 1, 2, 3, 4, 5, 42)))


@pytest.fixture
def sets(make_set):
    return make_set(1, name="old"), make_set(1, name="new")


@pytest.mark.parametrize("extra", [[], [OF_TWO_FIRMS]], ids=["scalars", "an-array"])
def test_the_old_set_answers_as_if_the_firm_had_gone(make_set, make_mirror, extra):
    """KB1912"""
    old, new, model = (make_set(1, name=name) for name in ("old", "new", "model"))
    shop = old.client.shop
    fill(shop, INVOICES + extra)
    fill(model.client.shop, [each for each in INVOICES if each["firm"] != 42])
    expected = answers(model.client.shop)

    def check():
        assert answers(shop) == expected
        assert_refuses_the_firm(shop)

    assert answers(shop) != expected
    mirror = move(make_mirror, old, new, *WHERE)
    check()
    with refused(BLOCKED) as refusal:
        shop.c.update_one({"_id": 1}, {"$set": {"paid": True}})
    assert refusal.value.details["movedTo"] == "new"
    assert documents(shop.c, FIRM) == documents(new.client.shop.c)

    back = make_mirror(new, old, *WHERE).start().following()
    check()
    back.command("abort", "--discard")
    old.members[0].restart()
    check()

    mirror.command("remove", *WHERE)
    check()
    assert [block["emptied"] for block in blocks(old)] == [True]
    counted = shop.command("explain", {"count": "plain", "query": {"_id": {"$gt": 0}}})
    assert "firm" not in json.dumps(counted["queryPlanner"])

    back = make_mirror(new, old, *WHERE).start().following()
    check()
    back.command("abort", "--forget")
    check()
    mirror.command("remove", *WHERE)
    move(make_mirror, new, old, *WHERE)
    assert shop.c.count_documents(FIRM) == 100 + len(extra)
    assert_refuses_the_firm(new.client.shop, "has moved to the set old")


def test_every_member_refuses_and_a_lift_by_hand_ends_that(make_set, make_mirror):
    old, new = make_set(3, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_many([{"firm": "Acme"}, {"firm": "b"}])
    move(make_mirror, old, new, "--where", '{"firm": "Acme"}')
    old.wait_until_caught_up()
    for member in old.members:
        assert member.client.shop.c.distinct("firm") == ["b"]
        with refused(BLOCKED, "the set new"):
            member.client.shop.c.find_one(
                {"firm": "ACME"}, collation={"locale": "en", "strength": 1}
            )
    lift_by_hand(old)
    assert old.client.shop.c.distinct("firm") == ["Acme", "b"]


def test_other_firms_still_expire_under_an_index_that_names_the_firm(sets, make_mirror):
    c = sets[0].client.shop.c
    c.create_index("at", expireAfterSeconds=0, partialFilterExpression={"firm": {"$in": [1, 42]}})
    c.insert_one(dict(FIRM))
    move(make_mirror, *sets, *WHERE)
    c.insert_one({"firm": 1, "at": datetime.datetime(2020, 1, 1)})
    wait_until(lambda: c.count_documents({}) == 0)


def issue(db, firm):
    def body(session):
        counter = db.counters.find_one_and_update(
            {"_id": firm}, {"$inc": {"n": 1}}, upsert=True, return_document=True, session=session
        )
        db.invoices.insert_one({"firm": firm, "number": counter["n"]}, session=session)
        db.years.update_one(
            {"_id": {"firm": firm, "year": 1}}, {"$inc": {"n": 1}}, True, session=session
        )
        return counter["n"]

    return in_transaction(db, body)


def test_a_collection_without_the_field_needs_a_key_or_stays_by_consent(sets, make_mirror):
    """KB1913"""
    old, new = (each.client.shop for each in sets)
    for db, firm in ((old, 42), (old, 1), (new, 2)):
        issue(db, firm)
    old.rates.insert_one({"_id": "EUR"})
    old.payments.insert_one({"firm": "42"})
    old.notes.insert_one({"firm": 1})
    printed = fails(make_mirror(*sets), "run", *WHERE)
    for name in ("counters", "years", "rates", "payments"):
        assert f"--key shop.{name}=FIELD" in printed
    old.payments.drop()

    keys = (*COUNTERS, "--key", "shop.years=_id.firm", "--leave", "shop.rates")
    mirror = make_mirror(*sets, *WHERE, *keys).start().following()
    assert [issue(old, 42), issue(old, 1), issue(new, 2)] == [2, 2, 2]
    old.counters.insert_one({"_id": 2})  # Another firm's in the target.
    old.late.insert_one({"_id": 1})
    mirror.stop()
    assert "other keys" in fails(mirror, "run", *WHERE, "--key", "shop.late=_id")
    mirror.start().following()
    assert "--leave shop.late" in fails(mirror, "finish")
    finished = mirror.command("finish", "--leave", "shop.late").stdout
    assert "no document in shop.late, shop.notes, shop.rates" in finished

    assert [issue(new, 42), issue(old, 1), issue(new, 2)] == [3, 3, 3]
    assert new.years.find_one({"_id.firm": 42})["n"] == 3
    for request in (lambda: issue(old, 42), lambda: old.counters.find_one(42)):
        with refused(BLOCKED, "the set new"):
            request()
    with refused(BLOCKED):
        old.counters.rename("uncovered")
    assert old.counters.distinct("_id") == [1, 2]

    move(make_mirror, *reversed(sets), *WHERE)  # The way back has the same keys.
    assert issue(old, 42) == 4
    underway("mirror", "remove", "--from", sets[1].uri, "--to", sets[0].uri, *WHERE)
    assert len(documents(new.counters)) == len(documents(new.years)) == 1
    old.counters.delete_one({"_id": 2})
    move(make_mirror, *reversed(sets), "--where", '{"firm": 2}', *keys)
    assert [issue(old, 2), issue(old, 42)] == [4, 5]


def test_a_way_back_can_add_a_key(sets, make_mirror):
    old, new = (each.client.shop for each in sets)
    old.invoices.insert_one(dict(FIRM))
    old.create_collection("counters")
    move(make_mirror, *sets, *WHERE)
    new.counters.insert_one({"_id": 42, "n": 9})
    assert "shop.counters" in fails(make_mirror(*reversed(sets)), "check", *WHERE)
    move(make_mirror, *reversed(sets), *WHERE, *COUNTERS)
    assert issue(old, 42) == 10


def test_a_move_of_nothing_fails(sets, make_mirror):
    """KB1914"""
    c = sets[0].client.shop.c
    c.insert_many([dict(FIRM), {"firm": 1}])
    mirror = make_mirror(*sets)
    for where in ('{"firm": "42"}', '{"firm": 43}', '{"frim": 42}'):
        for command in ("check", "run"):
            assert "no document of the source matches" in fails(mirror, command, "--where", where)

    mirror.start(*WHERE).following()
    c.delete_one(FIRM)
    assert "no document of the source matches" in fails(mirror, "finish")
    mirror.command("abort", "--discard")
    mirror.start("--db", "misspelt").following()
    assert "no collection to move" in fails(mirror, "finish")
    assert blocks(sets[0]) == []


@pytest.mark.parametrize(
    "flags",
    [
        COUNTERS,
        (*WHERE, "--key", "counters=_id"),
        (*WHERE, "--key", "shop.counters"),
        (*WHERE, "--key", "shop.counters="),
        (*WHERE, "--key", "shop.counters=a,shop.counters=b"),
        (*WHERE, *COUNTERS, "--leave", "shop.counters"),
        (*WHERE, *COUNTERS, "--db", "other"),
    ],
)
def test_a_bad_key_is_a_wrong_command_line(shared_set, flags):
    ends = ("--from", shared_set.uri, "--to", shared_set.uri)
    assert underway("mirror", "check", *ends, *flags, check=False).returncode == 2


def test_a_firm_that_left_under_0_6_1_is_refused_after_the_upgrade(make_set, make_mirror, older):
    old, new = (make_set(1, name=name, start=False) for name in ("old", "new"))
    for members in (old, new):
        members.members[0].binary = older
        members.start()
    old.client.shop.c.insert_many([dict(FIRM), {"firm": 1}])
    mirror = make_mirror(old, new, *WHERE)
    assert "needs release 0.7.0" in fails(mirror, "check", *WHERE)
    mirror.binary = older
    mirror.start().following().finish()
    upgrade(old, lambda member: member.stop())
    assert old.client.shop.c.distinct("firm") == [1]
    with refused(BLOCKED, "has moved to another set"):
        old.client.shop.c.find_one(FIRM)
    mirror.command("remove", *WHERE)
    with refused(BLOCKED, "has moved to the set new"):
        old.client.shop.c.find_one(FIRM)
