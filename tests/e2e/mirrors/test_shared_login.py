"""MongoDB's block stops an application that shares the mirror's login too (KB1194)."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64, decode_iter
from harness import BINARY, TIMEOUT, wait_until
from locked_set import key_flags
from mirror_tools import BODY_OFFSET, assert_equal
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from pymongo import MongoClient
from relay import relay, reply_to
from write_blocks import fails, lift_by_hand, writers

ROOT = [{"role": "root", "db": "admin"}]


@pytest.fixture
def old(make_set, tmp_path, request):
    """Its client is the application. A parameter gives its size."""
    size = getattr(request, "param", 1)
    flags = ["--keyFile", key_flags(tmp_path / "key")[1], *WITH_FAIL_POINTS]
    members = make_set(size, flags, kind=MongoSet)
    members.new_client().admin.command(
        "createUser", "ops", pwd="x", roles=["root"], writeConcern={"w": size}
    )
    members.client_options |= {"username": "ops", "password": "x"}
    members.client.shop.c.insert_one({})
    return members


@pytest.fixture
def new(make_set):
    return make_set(1, name="new")


def with_login(uri):
    return uri.replace("://", "://ops:x@")


def user(members, name="ops"):
    return members.client.admin.system.users.find_one({"user": name})


def delay(members, delayed):
    admin = members.client.admin
    config = admin.command("replSetGetConfig")["config"]
    config["members"][delayed.index] |= {"priority": 0, "hidden": True, "secondaryDelaySecs": 3600}
    config["version"] += 1
    wait_until(lambda: admin.command("replSetReconfig", config))
    wait_until(lambda: delayed.client.admin.command("hello").get("hidden"))


def test_it_is_refused_from_the_finish_until_the_data_is_back(old, new, make_mirror):
    uris, before = (with_login(old.uri), new.uri), user(old)
    old.client.shop.command("createUser", "gone", pwd="x", roles=["read"])
    make_mirror(old, new, uris=uris).start().following().finish()
    assert writers(old, new) == [new]
    assert user(new)["roles"] == ROOT
    back = make_mirror(new, old, uris=uris[::-1]).start().following()
    new.client.shop.c.insert_one({})
    new.client.shop.d.create_index("n")
    new.client.shop.command("dropUser", "gone")
    assert writers(old, new) == [new]
    back.finish()
    assert writers(old, new) == [old]
    assert_equal(back)
    assert (user(old), user(old, "gone")) == (before, None)


def test_it_writes_after_a_lift_by_hand_and_the_move_can_be_repeated(
    old, new, make_set, make_mirror
):
    for target in (new, make_set(1, name="newer")):
        make_mirror(
            old, target, uris=(with_login(old.uri), target.uri)
        ).start().following().finish()
        assert writers(old, target) == [target]
        assert user(target)["roles"] == ROOT
        lift_by_hand(old)
        assert writers(old)


def test_it_has_root_again_after_a_finish_that_fails(old, new, make_mirror):
    before = user(old)

    def answer(request, forward):
        reply = forward(request)
        if next(decode_iter(request[BODY_OFFSET:])).get("global"):
            mirror.kill()
            make_mirror(old, new, uris=(with_login(old.uri), new.uri)).command("abort")
        return reply

    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        mirror = make_mirror(old, new, uris=uris).start().following()
        fails(mirror, "finish")
    assert user(old) == before


def test_a_late_return_of_root_does_not_undo_the_next_finish(old, new, make_set, make_mirror):
    uris = (with_login(old.uri), new.uri)
    make_mirror(old, new, uris=uris).start().following().finish()
    lift_by_hand(old)
    other, moved = make_set(1, name="other"), threading.Event()
    second = make_mirror(old, other, uris=(uris[0], other.uri))
    second.start().following().kill()

    def answer(request, forward):
        if next(decode_iter(request[BODY_OFFSET:])).get("update") == "system.users":
            second.start().following().finish()
            moved.set()
        return forward(request)

    third = make_set(1, name="third")
    make_mirror(old, third, uris=(uris[0], third.uri)).start().following().kill()
    # So that its abort looks at the source.
    third.client.admin.underway_mirror.update_one({"_id": "latest"}, {"$inc": {"pauses": 1}})
    with relay(old.members[0], answer) as address:
        slow = f"mongodb://ops:x@{address}/?directConnection=true"
        make_mirror(old, third, uris=(slow, third.uri)).command("abort")
    assert moved.wait(TIMEOUT)
    assert writers(old, other) == [other]


def test_a_login_that_passes_by_another_role_needs_consent(old, new, make_mirror):
    old.client.admin.command("grantRolesToUser", "ops", roles=["restore"])
    mirror = make_mirror(old, new, uris=(with_login(old.uri), new.uri))
    assert "is lost: admin.ops\n" in fails(mirror, "check", "--no-users")


def test_finish_waits_for_a_write_that_began_with_root(old, new, make_mirror):
    """KB1675"""
    writes, looks = [], []

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if command.get("update") == "system.users" and not writes:
            writes.append(pool.submit(old.client.shop.c.update_one, {}, {"$set": {"paid": True}}))
            reach()
        elif writes and b"effectiveUsers" in request:
            looks.append(command)
            if len(looks) == 10:
                held.close()
        return forward(request)

    with ThreadPoolExecutor() as pool, relay(old.members[0], answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        with (
            contextlib.closing(make_mirror(old, new, uris=uris)) as mirror,
            contextlib.ExitStack() as held,
        ):
            reach = held.enter_context(fail_point(old, "hangDuringBatchUpdate", nss="shop.c"))
            mirror.start().following().finish()
        assert writes[0].result().modified_count == 1
    assert_equal(mirror)


@pytest.mark.parametrize("old", [3], indirect=True)
def test_finish_fails_while_a_member_still_gives_it_root(old, new, make_mirror):
    """KB1676"""
    mirror = make_mirror(old, new, uris=(with_login(old.uri), new.uri)).start().following()
    lagging = old.followers()[0]
    admin = lagging.new_client().admin
    admin.command("fsync", lock=True)
    try:
        fails(mirror, "finish", "--max-pause-seconds", 4)
        assert writers(old)
    finally:
        admin.command("fsyncUnlock")
    mirror.finish()
    roles = admin.command("connectionStatus")["authInfo"]["authenticatedUserRoles"]
    assert ROOT[0] not in roles


@pytest.mark.parametrize("old", [3], indirect=True)
def test_a_delayed_member_needs_consent_and_then_holds_nothing_up(old, new, make_mirror):
    """KB1676, KB1678"""
    admin, delayed = old.client.admin, old.followers()[0]
    admin.command("createUser", "mover", pwd="x", roles=[], writeConcern={"w": 3})
    delay(old, delayed)
    admin.command("grantRolesToUser", "mover", roles=["root"])
    uris = (f"mongodb://mover:x@{old.leader().address}/?replicaSet={old.name}", new.uri)
    mirror = make_mirror(old, new, "--accept", "unblocked-users", uris=uris)
    assert f"be lost: {delayed.address}\n" in fails(mirror, "check", *mirror.flags)
    mirror.start("--accept", "unchecked-members").following().finish()
    assert_equal(mirror)


def test_a_way_back_gives_nobody_root_until_it_has_finished(old, new, make_mirror):
    """KB1677"""
    make_mirror(old, new, uris=(with_login(old.uri), new.uri)).start().following().finish()
    old.client.admin.command("createUser", "other", pwd="x", roles=["root"])
    back = make_mirror(new, old, uris=(new.uri, old.uri.replace("://", "://other:x@")))
    back.start().following()
    before = user(old)["credentials"]
    new.client.admin.command("updateUser", "ops", pwd="x")  # It gets another salt.
    new.client.admin.command("createUser", "fresh", pwd="x", roles=["root"])
    back.wait_until(lambda: user(old)["credentials"] != before and user(old, "fresh"))
    assert writers(old, new) == [new]
    assert ROOT[0] not in user(old, "fresh")["roles"] + user(old, "other")["roles"]
    back.finish()
    assert user(old)["roles"] == user(old, "fresh")["roles"] == user(old, "other")["roles"] == ROOT


@pytest.mark.parametrize("lift", ["way back", "abort"])
def test_a_dead_mirrors_reservation_does_not_keep_root_away(old, new, make_set, make_mirror, lift):
    """KB1681"""
    before, lost = user(old), make_set(1, name="lost")

    def answer(request, forward):
        if "createRole" in next(decode_iter(request[BODY_OFFSET:])):
            dead.kill()
            lost.members[0].kill()
            reserved.set()
            return None
        return forward(request)

    reserved = threading.Event()
    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", lost.uri)
        dead = make_mirror(old, lost, uris=uris).start().following()
        asks = [BINARY, "mirror", "finish", *dead.ends, "--max-pause-seconds", str(TIMEOUT)]
        with subprocess.Popen(asks) as finish:
            reserved.wait(TIMEOUT)
            finish.kill()
    assert reserved.is_set()
    uris = (with_login(old.uri), new.uri)
    mirror = make_mirror(old, new, uris=uris).start().following()
    if lift == "way back":
        mirror.finish()
        make_mirror(new, old, uris=uris[::-1]).start().following().finish()
    else:
        long_ago = {"$set": {"holds.0.madeAt": Int64(1)}}
        assert old.client.admin.underway_mirror.update_one({"_id": "pause"}, long_ago).matched_count
        with fail_point(old, "failCommand", failCommands=["setUserWriteBlockMode"], errorCode=13):
            fails(mirror, "finish")
        mirror.command("abort")
    assert user(old) == before


def test_run_waits_for_a_member_that_has_not_loaded_its_signing_keys(old, new, make_mirror):
    """KB1683"""
    restarted, refused = threading.Event(), set()

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        verb = next(iter(command))
        if restarted.is_set() and "$clusterTime" in command and verb not in refused:
            refused.add(verb)
            return reply_to(request, {"ok": 0.0, "code": 211, "errmsg": "No keys found for HMAC"})
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        with contextlib.closing(make_mirror(old, new, uris=uris)) as mirror:
            mirror.start().following()
            restarted.set()
            mirror.wait_until(lambda: "getMore" in refused)
            old.client.shop.d.insert_one({})
            mirror.wait_until(new.client.shop.d.find_one)


def test_abort_ends_a_transaction_that_run_left_under_another_login(old, new, make_mirror):
    """KB1593"""
    old.client.admin.command("createUser", "other", pwd="x", roles=["root"])
    new.client.crm.d.insert_one({})
    killed = threading.Event()

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if command.get("startTransaction") and command["$db"] == "crm":
            mirror.kill()
            return killed.set()
        return reply

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://other:x@{address}/?directConnection=true")
        mirror = make_mirror(new, old, "--db", "crm", uris=uris)
        mirror.start()
        assert killed.wait(TIMEOUT)
    make_mirror(new, old, uris=(new.uri, with_login(old.uri))).command("abort", "--forget")
    assert old.client.admin.command("serverStatus")["transactions"]["currentOpen"] == 0


def test_finish_waits_for_a_statement_that_begins_during_that_wait(old, new, make_mirror):
    """KB1715"""
    old.client.shop.command("createUser", "app", pwd="x", roles=["readWrite"])
    writes, looks = [], []

    def answer(request, forward):
        if b"effectiveUsers" in request and not writes:
            writes.append(pool.submit(app.shop.c.update_many, {}, {"$set": {"paid": True}}))
            reach()
            time.sleep(0.5)  # It makes the wait a long one.
        elif writes and b"command.createIndexes" in request:
            looks.append(request)
            if len(looks) == 2:
                held.close()
        elif next(decode_iter(request[BODY_OFFSET:])).get("global"):
            blocked_after.append(len(looks))
            held.close()
        return forward(request)

    blocked_after = []
    with (
        MongoClient(old.uri, username="app", password="x", authSource="shop") as app,
        ThreadPoolExecutor() as pool,
        relay(old.members[0], answer) as address,
    ):
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        with (
            contextlib.closing(make_mirror(old, new, uris=uris)) as mirror,
            contextlib.ExitStack() as held,
        ):
            reach = held.enter_context(fail_point(old, "hangDuringBatchUpdate", nss="shop.c"))
            mirror.start().following().finish()
        assert blocked_after[0] >= 2
        assert writes[0].result().modified_count == 1
    assert_equal(mirror)


def test_no_consent_excuses_a_leader_that_cannot_be_asked(old, new, make_mirror):
    """KB1716"""

    def answer(request, forward):
        if b"effectiveUsers" in request:
            return reply_to(request, {"ok": 0.0, "code": 6, "errmsg": "unreachable"})
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        with contextlib.closing(make_mirror(old, new, uris=uris)) as mirror:
            mirror.start("--accept", "unchecked-members").following()
            fails(mirror, "finish", "--max-pause-seconds", 6)
    assert writers(old)


def test_finish_does_not_wait_for_an_explain(old, new, make_mirror):
    """KB1718"""
    mirror = make_mirror(old, new, uris=(with_login(old.uri), new.uri)).start().following()
    held = {"failCommands": ["explain"], "blockConnection": True, "blockTimeMS": 600_000}
    with ThreadPoolExecutor() as pool, fail_point(old, "failCommand", **held) as reach:
        pool.submit(old.client.shop.command, "explain", {"find": "c"}, comment="held")
        reach()
        try:
            mirror.finish()
        finally:
            for each in old.client.admin.command("currentOp", {"command.comment": "held"})[
                "inprog"
            ]:
                old.client.admin.command("killOp", op=each["opid"])


@pytest.mark.parametrize("old", [3], indirect=True)
def test_a_delayed_member_may_know_only_an_older_kind_of_password(old, new, make_mirror):
    """KB1719"""
    admin, delayed = old.client.admin, old.followers()[0]
    older = {"pwd": "x", "roles": ["root"], "mechanisms": ["SCRAM-SHA-1"]}
    admin.command("createUser", "mover", **older, writeConcern={"w": 3})
    delay(old, delayed)
    admin.command("updateUser", "mover", pwd="x", mechanisms=["SCRAM-SHA-1", "SCRAM-SHA-256"])
    uris = (f"mongodb://mover:x@{old.leader().address}/?replicaSet={old.name}", new.uri)
    mirror = make_mirror(old, new, "--accept", "unblocked-users,unchecked-members", uris=uris)
    mirror.start().following().finish()
    assert_equal(mirror)
