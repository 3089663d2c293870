"""A request that outlasts a right of its user is ended, and tells that user nothing more."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT, wait_until
from locked_set import ROOT, create_first_user, key_flags, make_locked_set
from pymongo.driver_info import DriverInfo
from raw_wire import Raw
from refusals import refused

UNAUTHORIZED = 13
WITHOUT_LEADER = (11602, 13436)
LOSSES = pytest.mark.parametrize("loss", [("dropUser", {}), ("updateUser", {"roles": []})])
LONG_ZERO = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$zero", "in": "$$value"}}
SLOW = {"$expr": {"$eq": [LONG_ZERO, 1]}}
INDEX = {"key": {"n": 1}, "name": "n_1", "unique": True}


@pytest.fixture(scope="module")
def members(make_module_set, tmp_path_factory):
    members = make_module_set(1, ["--auth", *key_flags(tmp_path_factory.mktemp("key") / "key")])
    create_first_user(members)
    members.client_options |= ROOT
    return members


class Shop:
    """A new database, as the set's administrator and as its own see it."""

    def __init__(self, members):
        name = uuid.uuid4().hex
        self.root = members.client[name]
        self.root.c.insert_many({"zero": 0, "n": i} for i in range(10_000))
        self.root.command("createUser", "ana", pwd="secret-word", roles=["admin"])
        self.ana = members.new_client(username="ana", password="secret-word", authSource=name)[name]
        self.pool = ThreadPoolExecutor(8)

    def waiting(self, verb):
        listed = self.root.client.admin.command("currentOp")["inprog"]
        return sum(verb in each.get("command", {}) for each in listed)

    def send(self, db, command, may_end=False, **options):
        verb = next(iter(command))
        before = self.waiting(verb)
        reply = self.pool.submit(db.command, command, **options)
        wait_until(lambda: self.waiting(verb) > before or (may_end and reply.done()))
        return reply

    def revoke(self, loss):
        self.root.command(loss[0], "ana", **loss[1])


@pytest.fixture
def shop(members):
    shop = Shop(members)
    yield shop
    members.client.admin.command("killAllSessions", [])
    shop.pool.shutdown()


@LOSSES
@pytest.mark.parametrize(
    "command",
    [
        {"find": "c", "filter": SLOW},
        {"aggregate": "c", "pipeline": [{"$match": SLOW}], "cursor": {}},
        {"distinct": "c", "key": "n", "query": SLOW},
        {"count": "c", "query": SLOW},
        {"explain": {"find": "c", "filter": SLOW}, "verbosity": "executionStats"},
        {"validate": "c", "docsPerSecond": 1},
        {"dbHash": "c", "docsPerSecond": 1},
    ],
)
def test_a_running_read_is_ended(shop, command, loss):
    reply = shop.send(shop.ana, command)
    shop.revoke(loss)
    with refused(UNAUTHORIZED):
        reply.result(TIMEOUT)


@LOSSES
def test_a_queued_search_for_duplicates_shows_no_later_document(shop, loss):
    for _ in range(4):
        shop.send(shop.root, {"validate": "c", "docsPerSecond": 1})
    reply = shop.send(shop.ana, {"findDuplicates": "c", "index": INDEX})
    shop.revoke(loss)
    shop.root.c.insert_many({"n": "later"} for _ in range(2))
    admin = shop.root.client.admin
    for each in admin.command({"currentOp": 1, "command.validate": "c"})["inprog"]:
        admin.command("killOp", op=each["opid"])
    with refused(UNAUTHORIZED):
        reply.result(TIMEOUT)


@LOSSES
def test_the_error_of_a_waiting_stream_quotes_no_later_document(shop, loss):
    pipeline = [{"$changeStream": {}}, {"$addFields": {"n": {"$toInt": "$fullDocument.n"}}}]
    session = shop.ana.client.start_session()
    opened = shop.ana.command("aggregate", "c", pipeline=pipeline, cursor={}, session=session)
    more = {"getMore": opened["cursor"]["id"], "collection": "c", "maxTimeMS": 10**6}
    reply = shop.send(shop.ana, more, session=session)
    shop.revoke(loss)
    shop.root.c.insert_one({"n": "later"})
    with refused(UNAUTHORIZED):
        reply.result(TIMEOUT)


@LOSSES
def test_the_error_of_a_waiting_build_quotes_no_later_document(members, shop, loss):
    reply = shop.send(shop.ana, {"createIndexes": "c", "indexes": [INDEX], "docsPerSecond": 1})
    [job] = wait_until(lambda: members.client.admin.command("listJobs")["jobs"])
    shop.revoke(loss)
    shop.root.c.insert_many({"n": "later"} for _ in range(2))
    members.client.admin.command("controlJob", job["id"], action="limit", docsPerSecond=0)
    with refused(UNAUTHORIZED):
        reply.result(TIMEOUT)


@LOSSES
def test_a_running_batch_of_a_cursor_is_ended(shop, loss):
    session = shop.ana.client.start_session()
    opened = shop.ana.command("find", "c", filter=SLOW, batchSize=0, session=session)
    more = {"getMore": opened["cursor"]["id"], "collection": "c"}
    reply = shop.send(shop.ana, more, session=session)
    shop.revoke(loss)
    with refused(UNAUTHORIZED):
        reply.result(TIMEOUT)


def test_a_read_shows_nothing_that_existed_only_while_its_right_was_away(members, shop):
    """KB1775"""
    root, login = shop.root, {"username": "ana", "password": "secret-word"}
    ana = members.new_client(**login, authSource=root.name, driver=DriverInfo("async"))[root.name]
    find = {"find": "brief", "readConcern": {"level": "snapshot"}}
    ana.command(find)
    for _ in range(5):
        # An asynchronous driver's read waits a moment for this connection, and takes the last pin.
        with Raw(members.leader()):
            reply = shop.send(ana, find, may_end=True, check=False)
            root.command("updateUser", "ana", roles=[])
            root.brief.insert_one({})
            root.command(find)
            root.brief.delete_one({})
            root.command("updateUser", "ana", roles=["read"])
            outcome = reply.result(TIMEOUT)
        assert outcome.get("code") == UNAUTHORIZED or outcome["cursor"]["firstBatch"] == []
    assert ana.command(find)["cursor"]["firstBatch"] == []


LAST = {"$expr": {"$eq": [{"$add": [LONG_ZERO, "$last"]}, 1]}}
SET = {"$set": {"seen": True}}


@LOSSES
@pytest.mark.parametrize(
    "command",
    [
        {"update": "few", "updates": [{"q": LAST, "u": SET}]},
        {"update": "few", "updates": [{"q": LAST, "u": SET, "multi": True}], "comment": "runAsJob"},
        {"delete": "few", "deletes": [{"q": LAST, "limit": 0}]},
        {"findAndModify": "few", "query": LAST, "remove": True},
        {"aggregate": "few", "pipeline": [{"$match": LAST}, {"$out": "few"}], "cursor": {}},
        {
            "aggregate": "few",
            "pipeline": [{"$match": LAST}, SET, {"$merge": "few"}],
            "cursor": {},
        },
    ],
)
def test_a_write_that_still_searches_changes_nothing(members, command, loss):
    # It is tried again, with more to search, until the right has gone before the write is done.
    for count in (8 << step for step in range(8)):
        shop = Shop(members)
        shop.root.few.insert_many(
            {"_id": n, "zero": 0, "last": int(n == count)} for n in range(count + 1)
        )
        before = list(shop.root.few.find())
        reply = shop.send(shop.ana, command, may_end=True, check=False)
        shop.revoke(loss)
        was_in_time = list(shop.root.few.find()) == before
        outcome = reply.result(TIMEOUT)
        shop.pool.shutdown()
        if was_in_time:
            break
    assert outcome.get("writeErrors", [outcome])[0].get("code") == UNAUTHORIZED
    assert list(shop.root.few.find()) == before


def test_a_change_of_members_that_takes_effect_says_so(make_set, tmp_path):
    """KB1502"""
    members = make_set(3, ["--auth", *key_flags(tmp_path / "key")])
    create_first_user(members)
    members.client_options |= ROOT
    shop, founder, joiner = Shop(members), members.leader(), members.add_member()
    members.client.admin.command("createUser", "deputy", pwd="secret-word", roles=["root"])
    deputy = founder.new_client(username="deputy", password="secret-word").admin
    config = deputy.command("replSetGetConfig")["config"]
    config["version"] += 1
    config["members"].append({"_id": 3, "host": joiner.address})
    reply = shop.send(deputy, {"replSetReconfig": config})
    wait_until(lambda: members.client.admin.command("dropUser", "deputy"), "the drop")
    joiner.start()
    assert reply.result(TIMEOUT)["ok"]
    shop.pool.shutdown()


@LOSSES
def test_a_write_that_waits_for_members_reports_only_its_counts(make_set, tmp_path, loss):
    members = make_locked_set(make_set, tmp_path, 3)
    shop, absent = Shop(members), members.followers()[0]
    shop.root.few.insert_one({"_id": "secret"})
    absent.kill()
    documents = [{"_id": "new"}, {"_id": "secret"}]
    insert = {"insert": "few", "documents": documents, "writeConcern": {"w": 3}}
    reply = shop.send(shop.ana, insert, check=False)
    wait_until(lambda: shop.root.few.find_one({"_id": "new"}), "the write")
    shop.revoke(loss)
    absent.start()
    outcome = reply.result(TIMEOUT)
    shop.pool.shutdown()
    assert (outcome["n"], outcome["writeErrors"][0]["code"]) == (1, 11000)
    assert "secret" not in str(outcome)


@LOSSES
def test_a_read_of_the_log_that_waits_for_a_leader_gives_no_entry(make_set, tmp_path, loss):
    members = make_locked_set(make_set, tmp_path, 3)
    shop, late = Shop(members), members.followers()[0]
    shop.root.command("updateUser", "ana", roles=[{"role": "archive", "db": "admin"}])
    login = {"username": "ana", "password": "secret-word", "authSource": shop.root.name}
    admin = late.new_client(**login).admin
    base = wait_until(lambda: admin.command("openCheckpoint"), "the role")
    read = {"readLog": base["position"], "history": base["history"]}
    assert "data" in admin.command(read)
    # It gets the request before it has applied the loss, and then catches up with the leader.
    late.pause()
    reply = shop.pool.submit(admin.command, read)
    shop.revoke(loss)
    late.resume()
    assert reply.exception(TIMEOUT).details["code"] in (UNAUTHORIZED, *WITHOUT_LEADER)
    shop.pool.shutdown()


def test_a_user_that_drops_itself_learns_that_it_did(shop):
    shop.ana.command("dropUser", "ana")
    assert shop.root.command("usersInfo")["users"] == []


def test_a_commit_needs_the_right_with_which_it_bypassed_a_validator(shop):
    shop.root.create_collection("checked", validator={"n": 1})
    with shop.ana.client.start_session() as session:
        session.start_transaction()
        shop.ana.checked.insert_one({}, bypass_document_validation=True, session=session)
        shop.revoke(("updateUser", {"roles": ["readWrite"]}))
        with refused(UNAUTHORIZED):
            session.commit_transaction()
    assert shop.root.checked.find_one() is None


def test_a_monitor_gets_every_batch_of_a_list_of_collections(members, shop):
    shop.root.create_collection("d")
    members.client.admin.command("createUser", "eye", pwd="secret-word", roles=["clusterMonitor"])
    db = members.new_client(username="eye", password="secret-word")[shop.root.name]
    assert [each["name"] for each in db.list_collections(cursor={"batchSize": 1})] == ["c", "d"]
