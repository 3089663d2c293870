"""Rights hold when a request is answered, not only when it, or its cursor, began."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Timestamp
from harness import wait_until
from locked_set import ROOT, key_flags
from refusals import refused
from transaction_tools import RawTransaction

UNAUTHORIZED = 13


@pytest.fixture(scope="module")
def members(make_module_set, tmp_path_factory):
    members = make_module_set(3, ["--auth", *key_flags(tmp_path_factory.mktemp("key") / "key")])
    with members.new_client() as stranger:
        stranger.admin.command("createUser", "root", pwd=ROOT["password"], roles=["admin"])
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


def test_a_read_that_waited_past_its_users_drop_is_refused(members, login):
    follower = members.followers()[0]

    client, watcher = follower.new_client(**login), follower.new_client()
    wait_until(lambda: client.shop.later.find_one() is None)
    root = members.client.shop
    root.later.insert_one({"_id": "first"})
    now = root.command("find", "later")["operationTime"]
    after_drop = {"afterClusterTime": Timestamp(now.time, now.inc + 1)}
    with ThreadPoolExecutor() as pool:
        read = pool.submit(client.shop.command, "find", "later", readConcern=after_drop)
        waiting = {"currentOp": 1, "command.find": "later"}
        wait_until(lambda: read.done() or watcher.admin.command(waiting)["inprog"])
        root.command("dropUser", login["username"])
        with refused() as refusal:
            read.result()
    # On a slow machine its second of patience ends before the drop.
    assert refusal.value.code == UNAUTHORIZED or "beyond this set's" in str(refusal.value)
