"""`underway mirror --where`: one firm moves between two sets that both have other firms."""

import datetime
import json
import uuid

import pytest
from bson import Binary, Int64
from harness import wait_until
from locked_set import make_locked_set, root_uri
from mirror_tools import BLOCKED, contents, documents, traffic
from refusals import refused

FIRM = {"firm": 42}
WHERE = ("--where", json.dumps(FIRM))


@pytest.fixture
def mirror(make_set, make_mirror):
    """The source has the firms 42 and 1, and the target has the firm 2."""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    for members, firms in ((source, (42, 1)), (target, (2,))):
        c = members.client.shop.c
        c.create_index(["firm", "n"], unique=True)
        c.insert_many({"_id": f"{f}-{n}", "firm": f, "n": n} for f in firms for n in range(1500))
    return make_mirror(source, target, *WHERE)


def shops(mirror):
    return mirror.source.client.shop, mirror.target.client.shop


def test_a_firm_moves_under_traffic_is_removed_and_can_come_back(mirror, make_mirror):
    old, new = shops(mirror)
    old.extra.create_index("k", unique=True)
    old.extra.insert_many([{"k": 1, **FIRM}, {"k": 2, "firm": 1}])
    old.c.insert_many({"_id": n, "firm": 1, "n": -n} for n in range(2, 30))
    others = []

    def swap(chance):
        ids = [{"_id": f"42-{n}"} for n in chance.sample(range(30), 2)]
        first, second = (old.c.find_one(each)["n"] for each in ids)
        for each, n in ((ids[0], -1), (ids[1], first), (ids[0], second)):
            old.c.update_one(each, {"$set": {"n": n}})

    def enter_or_leave(chance):
        firm = chance.choice([1, 42])
        old.c.update_one({"_id": chance.randrange(2, 30)}, {"$set": {"firm": firm}})

    def other_firms(_):
        others.append("begun")
        old.c.update_one({"_id": "1-0"}, {"$inc": {"count": 1}})
        new.c.update_one({"_id": "2-0"}, {"$inc": {"count": 1}})

    with traffic(swap, enter_or_leave, other_firms):
        mirror.start("--docs-per-second", 500).wait_until(lambda: new.c.find_one(FIRM)).kill()
        mirror.start().following()
        with refused(BLOCKED):
            new.c.delete_one(FIRM)
        assert mirror.command("remove", *WHERE, check=False).returncode == 1
        mirror.finish()
    assert old.c.find_one("1-0")["count"] == new.c.find_one("2-0")["count"] == len(others)
    for name in ("c", "extra"):
        assert documents(new[name], {"firm": {"$ne": 2}}) == documents(old[name], FIRM)
        assert new[name].index_information() == old[name].index_information()

    rest = documents(old.c, {"firm": 1})
    mirror.command("remove", *WHERE)
    assert documents(old.c) == rest
    with refused(BLOCKED):
        old.c.update_one(FIRM, {"$set": {"late": True}})

    back = make_mirror(mirror.target, mirror.source, *WHERE).start().following()
    back.finish()
    assert mirror.command("remove", *WHERE, check=False).returncode == 1
    assert documents(old.c, FIRM) == documents(new.c, FIRM)
    assert old.c.update_one(FIRM, {"$set": {"back": True}}).modified_count == 1


def test_a_firm_that_was_not_removed_returns_without_a_copy(mirror, make_mirror):
    old, new = shops(mirror)
    mirror.start().following().finish()
    new.c.update_many(FIRM, {"$inc": {"n": 1}})
    new.c.delete_one(FIRM)
    back = make_mirror(mirror.target, mirror.source, *WHERE).start().following()
    back.finish()
    assert "needs no second copy" in back.log()
    assert documents(old.c, FIRM) == documents(new.c, FIRM)


@pytest.mark.parametrize("trouble", ["id", "key", "drop", "rename"])
def test_a_move_stops_rather_than_harm_the_target(mirror, trouble):
    old, new = shops(mirror)
    for db in (old, new):
        db.c.create_index("email", unique=True, sparse=True)
    new.c.update_one({"_id": "2-0"}, {"$set": {"email": "a"}})
    before = contents(new)
    mirror.start().following()
    cause, naming = {
        "id": (lambda: old.c.insert_one({"_id": "2-1", **FIRM}), "index: _id_"),
        "key": (lambda: old.c.insert_one({"email": "a", **FIRM}), "index: email_1"),
        "drop": (old.c.drop, "dropped or renamed"),
        "rename": (lambda: old.c.rename("d"), "dropped or renamed"),
    }[trouble]
    cause()
    assert mirror.exit_code() == 1
    assert naming in mirror.log()
    assert new.c.count_documents(FIRM) == 1500
    mirror.command("abort", "--discard")
    assert contents(new) == before


def test_check_finds_what_a_shared_collection_lacks_or_has(mirror):
    old, new = shops(mirror)
    old.c.create_index("email", unique=True, sparse=True)
    new.c.create_index("at", expireAfterSeconds=60)
    new.c.create_index("ref", unique=True, sparse=True)  # KB1917
    new.c.insert_one(dict(FIRM))
    result = mirror.command("check", *WHERE, check=False)
    assert result.returncode == 1
    for each in ("email_1", "at_1", "ref_1", "documents of this firm"):
        assert each in result.stdout


def test_only_other_firms_documents_expire_in_the_target(mirror):
    old, new = shops(mirror)
    for db, name in ((old, "42-0"), (new, "2-0")):
        db.c.create_index("at", expireAfterSeconds=2**31 - 1)
        db.c.update_one({"_id": name}, {"$set": {"at": datetime.datetime(2020, 1, 1)}})
    mirror.start().following().stop()
    new.command("collMod", "c", index={"name": "at_1", "expireAfterSeconds": 0})
    wait_until(lambda: not new.c.find_one("2-0"))
    assert new.c.find_one("42-0")
    result = mirror.start().try_finish()
    assert result.returncode == 1 and "at_1" in result.stderr
    assert new.c.find_one("42-0")


def test_finish_does_not_pass_on_the_strength_of_an_earlier_move(mirror):
    mirror.start().following()
    assert mirror.command("finish", "--where", '{"firm": 1}', check=False).returncode == 1
    mirror.finish()
    assert "had already finished" in mirror.try_finish().stderr
    mirror.command("finish", *WHERE)
    admin = mirror.source.client.admin
    (block,) = admin.command("listWriteBlocks")["cursor"]["firstBatch"]
    admin.command("liftWriteBlock", block["name"])
    assert mirror.command("finish", *WHERE, check=False).returncode == 1


def test_a_firm_cannot_leave_one_set_for_two(mirror, make_set, make_mirror):
    rival = make_mirror(mirror.source, make_set(1), *WHERE).start().following()
    mirror.start().following().finish()
    result = rival.try_finish()
    assert result.returncode == 1 and "another mirror" in result.stderr
    rival.command("abort", "--discard")
    assert "another mirror" in rival.command("check", *WHERE, check=False).stdout
    with refused(BLOCKED):
        mirror.source.client.shop.c.delete_one(FIRM)


def test_a_write_that_is_retried_across_the_move_runs_once(make_set, make_mirror, tmp_path):
    sets = []
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        sets.append(make_locked_set(make_set, tmp_path / name, 1))
    mirror = make_mirror(*sets, *WHERE, uris=[root_uri(each) for each in sets])
    old, new = shops(mirror)
    old.c.insert_one({"_id": 1, "n": 0, **FIRM})
    session_id = Binary.from_uuid(uuid.uuid4())

    def increment(db, number):
        with db.client.start_session() as session:
            session.session_id["id"] = session_id
            fields = {"query": {"_id": 1}, "update": {"$inc": {"n": 1}}, "txnNumber": Int64(number)}
            return db.command("findAndModify", "c", new=True, session=session, **fields)["value"]

    mirror.start().following()
    wait_until(lambda: new.c.find_one(1), "the copy")
    with refused(BLOCKED):
        increment(new, 10)
    assert increment(old, 10)["n"] == 1
    mirror.finish()
    assert increment(new, 10)["n"] == 1
    assert increment(new, 11)["n"] == 2


def test_a_firm_is_named_exactly_whatever_the_default_collation(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    c = source.client.shop.create_collection("c", collation={"locale": "en", "strength": 2})
    c.insert_many([{"_id": "a", "firm": "acme"}, {"_id": "B", "firm": "acme"}, {"firm": "ACME"}])
    where = ("--where", '{"firm": "acme"}')
    mirror = make_mirror(source, target, *where)
    mirror.start().following().finish()
    assert documents(target.client.shop.c) == documents(c, {"_id": {"$type": "string"}})
    mirror.command("remove", *where)
    assert [each["firm"] for each in c.find()] == ["ACME"]
