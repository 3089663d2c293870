"""Rights hold when a request is answered, not only when it, or its cursor, began."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from locked_set import ROOT, create_first_user, key_flags
from pymongo.errors import PyMongoError
from refusals import refused
from transaction_tools import RawTransaction

UNAUTHORIZED = 13
LONG_ZERO = {"$reduce": {"input": {"$range": [0, 10**6]}, "initialValue": "$zero", "in": "$$value"}}
SLOW = {"$expr": {"$eq": [LONG_ZERO, 0]}}


@pytest.fixture(scope="module")
def members(make_module_set, tmp_path_factory):
    members = make_module_set(3, ["--auth", *key_flags(tmp_path_factory.mktemp("key") / "key")])
    create_first_user(members)
    members.client_options |= ROOT
    return members


@pytest.fixture
def login(members):
    """Of a new user, who may read and write `shop`."""
    name = uuid.uuid4().hex
    members.client.shop.command("createUser", name, pwd="secret-word", roles=["readWrite"])
    return {"username": name, "password": "secret-word", "authSource": "shop"}


def test_a_stranger_opens_no_transaction(members):
    assert RawTransaction().start(members.leader(), {"hello": 1}).get("code") == UNAUTHORIZED


def test_a_user_with_no_role_opens_none(members, login):
    members.client.shop.command("updateUser", login["username"], roles=[])
    client = members.new_client(**login)
    for command in ({"hello": 1}, {"killCursors": "c", "cursors": []}):
        with client.start_session() as session, refused(263, "cannot start"):
            session.with_transaction(lambda s, c=command: client.shop.command(c, session=s))


def test_a_user_with_no_role_is_refused_before_a_snapshot_is_sought(members, login):
    members.client.shop.command("updateUser", login["username"], roles=[])
    past = members.client.shop.command("insert", "c", documents=[{}])["operationTime"]
    members.client.shop.c.insert_one({})
    concern = {"level": "snapshot", "atClusterTime": past}
    shop = members.new_client(**login).shop
    with refused(UNAUTHORIZED):
        shop.command("aggregate", "c", pipeline=[], cursor={}, readConcern=concern)


def test_a_cursor_and_a_commit_need_their_rights_to_the_end(members, login):
    members.client.shop.kept.insert_many({} for _ in range(5))
    client = members.new_client(**login)
    cursor = client.shop["$cmd.aggregate"].aggregate([{"$unionWith": "kept"}], batchSize=0)
    with client.start_session() as session:
        session.start_transaction()
        client.shop.kept.delete_many({}, session=session)
        members.client.shop.command("updateUser", login["username"], roles=[])
        with refused(UNAUTHORIZED):
            next(cursor)
        with refused(UNAUTHORIZED):
            session.commit_transaction()
    assert members.client.shop.kept.count_documents({}) == 5


@pytest.mark.parametrize("attempt", range(4))  # Whether the read must wait is a race.
def test_a_read_that_waited_past_its_users_drop_is_refused(members, login, attempt):
    follower = members.followers()[0]
    client = follower.new_client(**login, readPreference="primaryPreferred")
    later = f"later{attempt}"
    wait_until(lambda: client.shop[later].find_one() is None)
    follower.pause()
    with ThreadPoolExecutor() as pool:
        try:
            members.client.shop.command("dropUser", login["username"])
            members.client.shop[later].insert_one({})
            read = pool.submit(client.shop[later].find_one)
            time.sleep(0.1)  # So that it is most likely read before the drop is applied.
        finally:
            follower.resume()
        with pytest.raises(PyMongoError):
            read.result()


@pytest.mark.parametrize("in_transaction", [False, True])
@pytest.mark.parametrize("loss", [("dropUser", {}), ("updateUser", {"roles": ["read"]})])
def test_a_write_that_outlasts_its_rights_is_refused(members, login, loss, in_transaction):
    shop, name = members.client.shop, login["username"]
    client = members.new_client(**login)

    def write():
        with client.start_session() as session:
            if in_transaction:
                session.start_transaction()
            return client.shop[name].update_many(SLOW, {"$inc": {"n": 1}}, session=session)

    def running():
        return members.client.admin.command({"currentOp": 1, "command.update": name})["inprog"]

    # It is tried again, with more to do, until the write is still running once the right has gone.
    with ThreadPoolExecutor() as pool:
        for documents in (10 << step for step in range(8)):
            shop[name].insert_many({"zero": 0} for _ in range(documents))
            result = pool.submit(write)
            wait_until(lambda r=result: running() or r.done(), interval=0.005)
            shop.command(loss[0], name, **loss[1])
            before = shop[name].count_documents({"n": {"$gt": 0}})
            if before == 0 and (running() or result.exception()):
                break
            result.exception()
            shop[name].update_many({}, {"$unset": {"n": 1}})
            shop.command("dropUser", name, check=False)
            shop.command("createUser", name, pwd=login["password"], roles=["readWrite"])
            client = members.new_client(**login)
        with refused(UNAUTHORIZED):
            result.result()
    assert shop[name].count_documents({"n": {"$gt": 0}}) == 0


def test_a_change_of_roles_waits_for_each_follower_that_serves_reads(members, login):
    members.wait_until_healthy()
    follower = members.followers()[0]

    def state():
        listed = members.client.admin.command("replSetGetStatus")["members"]
        return next(each["stateStr"] for each in listed if each["name"] == follower.address)

    wait_until(lambda: state() == "SECONDARY")
    follower.pause()
    try:
        members.client.shop.command("updateUser", login["username"], roles=[])
        assert state() != "SECONDARY"
    finally:
        follower.resume()


def test_a_login_without_a_leader_outlasts_a_later_change_of_password(make_set, tmp_path):
    members = make_set(3, ["--auth", *key_flags(tmp_path / "key")])
    create_first_user(members)
    members.client_options |= ROOT
    names = [f"app{i}" for i in range(5)]
    for name in names:
        members.client.admin.command("createUser", name, pwd="first-word", roles=[])
    follower = members.followers()[0]
    catch_up = follower.new_client(readPreference="primaryPreferred").shop.none.find_one
    wait_until(lambda: catch_up() is None)
    others = [member for member in members.members if member is not follower]
    clients = [follower.new_client(username=name, password="first-word") for name in names]

    def logged_in(client):
        return client.admin.command("connectionStatus")["authInfo"]["authenticatedUsers"]

    for member in others:
        member.pause()
    with ThreadPoolExecutor(len(clients)) as pool:
        assert all(pool.map(lambda client: wait_until(lambda: logged_in(client)), clients))
    for member in others:
        member.resume()

    # Nothing shows when the follower has asked the leader, so each user's change comes later.
    def outlasts_change(number):
        time.sleep(2**number)
        wait_until(lambda: logged_in(clients[number]))
        change = {"updateUser": names[number], "pwd": "second-word"}
        wait_until(lambda: members.client.admin.command(change))
        wait_until(lambda: catch_up() is None)
        try:
            return logged_in(clients[number])
        except PyMongoError:  # The driver has replaced its connection.
            return False

    assert any(map(outlasts_change, range(len(names))))
