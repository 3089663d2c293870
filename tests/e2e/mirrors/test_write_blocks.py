"""What a set does for a mirror: write blocks, ranges of `_id`, and results of retried writes."""

import datetime
import uuid

import pytest
from bson import Binary, Int64, MaxKey, MinKey
from harness import wait_until
from locked_set import make_locked_set
from refusals import refused

BLOCKED = 371
FIRM = {"firm": 42}


def block(db, epoch=0, incoming=False, **scope):
    definition = {"name": db.name, "epoch": epoch, "incoming": incoming}
    db.client.admin.command("setWriteBlock", definition | {"scope": {"db": db.name, **scope}})
    return {"writeBlockPass": f"{db.name}/{epoch}"}


def lift(db):
    db.client.admin.command("liftWriteBlock", db.name)


@pytest.mark.parametrize(
    "write",
    [
        lambda db: db.c.insert_one({}),
        lambda db: db.c.update_one({"_id": 1}, {"$set": {"a": 1}}),
        lambda db: db.c.update_many({"none": 1}, {"$set": {"a": 1}}),
        lambda db: db.c.find_one_and_delete({}),
        lambda db: db.new.insert_one({}),
        lambda db: db.new.delete_many({}),
        lambda db: db.c.create_index("b"),
        lambda db: db.c.drop_index("a_1"),
        lambda db: db.command("collMod", "c", index={"name": "a_1", "prepareUnique": True}),
        lambda db: db.command("collMod", "c", validator={"a": 1}),
        lambda db: db.command("create", "view", viewOn="c"),
        lambda db: db.c.rename("d"),
        lambda db: db.spared.rename("d"),
        lambda db: db.c.drop(),
        lambda db: db.command("dropDatabase"),
    ],
)
def test_a_block_refuses_every_kind_of_write_until_it_is_lifted(db, write):
    db.c.insert_one({"_id": 1})
    db.c.create_index("a")
    block(db, **{"except": [f"{db.name}.spared"]})
    db.spared.insert_one({})
    db.client[f"{db.name}_other"].c.insert_one({})
    with refused(BLOCKED):
        write(db)
    assert list(db.c.find()) == [{"_id": 1}]
    assert sorted(db.list_collection_names()) == ["c", "spared"]
    lift(db)
    write(db)


def test_only_the_latest_pass_of_a_standing_block_lets_a_write_through(db):
    old = block(db, 1)
    db.c.insert_one({"_id": 1}, comment=old)
    new = block(db, 2)
    with refused(BLOCKED):
        db.c.insert_one({"_id": 2}, comment=old)
    with refused(BLOCKED):
        block(db, 1)
    db.c.insert_one({"_id": 3}, comment=new)
    lift(db)
    with refused(BLOCKED):
        db.c.delete_many({}, comment=new)
    with refused(BLOCKED):
        db.c.drop(comment=new)
    assert db.c.distinct("_id") == [1, 3]


def test_a_block_changes_only_if_it_has_the_expected_epoch(db):
    admin, definition = db.client.admin, {"name": db.name, "epoch": 2, "scope": {"db": db.name}}
    with refused(BLOCKED):
        admin.command("setWriteBlock", definition, ifEpoch=1)
    db.c.insert_one({})
    admin.command("setWriteBlock", definition, ifEpoch=-1)
    with refused(BLOCKED):
        admin.command("liftWriteBlock", db.name, ifEpoch=1)
    with refused(BLOCKED):
        db.c.insert_one({})
    admin.command("liftWriteBlock", db.name, ifEpoch=2)
    db.c.insert_one({})


def test_only_an_administrator_of_the_set_may_use_a_pass(make_set, tmp_path):
    members = make_locked_set(make_set, tmp_path, 1)
    db = members.client.shop
    db.command("createUser", "app", pwd="secret", roles=["admin"])
    comment = block(db)
    db.c.insert_one({}, comment=comment)
    with members.new_client(username="app", password="secret", authSource="shop") as app:
        with refused(13):
            app.shop.c.insert_one({}, comment=comment)
        with refused(13):
            app.shop.c.drop(comment=comment)
    assert db.c.count_documents({}) == 1


def test_a_block_of_one_firm_refuses_only_that_firms_writes(db):
    db.c.insert_many([{"_id": 1, "firm": 42}, {"_id": 2, "firm": 7}])
    block(db, where=FIRM)
    for write in [
        lambda: db.c.insert_one({"firm": 42.0}),
        lambda: db.c.delete_one({"_id": 1}),
        lambda: db.c.delete_many({}),
        lambda: db.c.update_one({"_id": 1}, {"$set": {"firm": 7}}),
        lambda: db.c.update_one({"_id": 2}, {"$set": {"firm": 42}}),
        lambda: db.c.update_one({"_id": 9, "firm": 42}, {"$set": {"a": 1}}),
    ]:
        with refused(BLOCKED):
            write()
    db.c.update_many({"firm": 7}, {"$set": {"a": 1}})
    assert list(db.c.find()) == [{"_id": 1, "firm": 42}, {"_id": 2, "firm": 7, "a": 1}]
    db.new.insert_one({"firm": 7})
    db.new.drop()
    block(db, where=FIRM, incoming=True)
    with refused(BLOCKED):
        db.c.drop()


def test_a_transaction_that_began_before_a_block_cannot_commit(db):
    db.c.insert_one({"_id": 1, **FIRM})

    def delete(session):
        db.c.delete_one({"_id": 1}, session=session)
        block(db, where=FIRM)

    with db.client.start_session() as session, refused(BLOCKED):
        session.with_transaction(delete)
    assert db.c.count_documents({}) == 1


def test_blocked_documents_do_not_expire(db):
    db.c.create_index("at", expireAfterSeconds=0)
    comment = block(db, where=FIRM)
    long_ago = datetime.datetime(2000, 1, 1)
    db.c.insert_many([{"firm": firm, "at": long_ago} for firm in (42, 7)], comment=comment)
    wait_until(lambda: db.c.count_documents({"firm": 7}) == 0)
    assert db.c.count_documents(FIRM) == 1
    lift(db)
    wait_until(lambda: db.c.count_documents({}) == 0)


def test_a_block_outlasts_a_failover_and_a_restart(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_one({})
    block(db)
    members.leader().kill()
    with refused(BLOCKED):
        members.leader().client.shop.c.insert_one({})
    for member in members.running():
        member.stop()
    with refused(BLOCKED):
        members.start().leader().client.shop.c.insert_one({})


@pytest.mark.parametrize("options", [{}, {"storageFormat": 2, "clusterBy": "n"}])
def test_min_and_max_span_the_types_of_id(db, options):
    ids = [MinKey(), None, float("nan"), -1, 2.5, "a", {"a": 1}, b"x", True, MaxKey()]
    db.command("create", "c", **options)
    db.c.insert_many({"_id": each, "n": -n} for n, each in enumerate(ids))
    for low in range(len(ids)):
        for high in range(low + 1, len(ids)):
            cursor = db.c.find(min={"_id": ids[low]}, max={"_id": ids[high]}, hint="_id_")
            assert [-each["n"] for each in cursor.batch_size(2)] == list(range(low, high))
    found = db.c.find({"n": {"$ne": -7}}, {"_id": 0}, min={"_id": "a"}, hint={"_id": 1}, skip=1)
    assert list(found) == [{"n": -6}, {"n": -8}, {"n": -9}]
    with refused(naming="hint"):
        db.command("find", "c", min={"_id": 1})


def test_a_find_can_insist_on_a_collections_uuid(db):
    db.c.insert_one({})
    first = next(db.list_collections())["info"]["uuid"]
    db.c.rename("d")
    db.c.insert_one({})
    assert db.command("find", "d", collectionUUID=first)["cursor"]["firstBatch"]
    for name in ("c", "none"):
        with refused(361):
            db.command("find", name, collectionUUID=first)


def test_a_retry_finds_an_imported_result_but_not_a_blocks_refusal(make_set):
    db, other = (make_set(1).client.shop for _ in range(2))

    def increment(database, session):
        update = {"q": {"_id": 1}, "u": {"$inc": {"n": 1}}, "upsert": True}
        with database.client.start_session() as carrier:
            carrier.session_id["id"] = session
            return database.command(
                "update", "c", updates=[update], txnNumber=Int64(1), session=carrier
            )

    ran, was_refused = (Binary.from_uuid(uuid.uuid4()) for _ in range(2))
    source = db.client
    increment(db, ran)
    block(db)
    assert increment(db, was_refused)["writeErrors"][0]["code"] == BLOCKED
    results = source.admin.command("exportWriteResults")["results"]
    other.client.admin.command("importWriteResults", results)
    assert increment(other, ran)["n"] == 1
    assert other.c.find_one() is None
    increment(other, was_refused)
    assert other.c.find_one() == {"_id": 1, "n": 1}
    cut = results[0] | {"record": results[0]["record"] + b"\x08\x01x"}
    with refused():
        other.client.admin.command("importWriteResults", [cut])
    with refused(naming="must have a result"):
        other.client.admin.command("importWriteResults", [cut | {"record": b"\x01\x01\x00"}])
