"""A finish allows for the members of MongoDB whose users are out of date."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64, Timestamp, decode
from harness import wait_until
from locked_set import key_flags
from mirror_tools import BODY_OFFSET
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from pymongo import MongoClient, ReadPreference
from relay import relay, reply_to
from write_blocks import fails, writers

EVERYWHERE = {"writeConcern": {"w": 3}}
ALL_BUT_ROOT = ["clusterAdmin", "dbAdminAnyDatabase", "readWriteAnyDatabase", "backup"]


@pytest.fixture
def old(make_set, tmp_path):
    flags = ["--keyFile", key_flags(tmp_path / "key")[1], *WITH_FAIL_POINTS]
    members = make_set(3, flags, kind=MongoSet)
    members.new_client().admin.command("createUser", "ops", pwd="x", roles=["root"], **EVERYWHERE)
    members.client_options |= {"username": "ops", "password": "x"}
    for name in ("c", "report"):
        members.client.shop.command("insert", name, documents=[{"_id": name}], **EVERYWHERE)
    return members


@pytest.fixture
def mirror_as(old, make_set, make_mirror):
    new = make_set(1, name="new")

    def make(user, *flags):
        uri = f"mongodb://{user}:x@{old.leader().address}/?replicaSet={old.name}"
        return make_mirror(old, new, "--no-users", *flags, uris=(uri, new.uri))

    return make


def configure(members, member, **settings):
    admin = members.client.admin
    config = admin.command("replSetGetConfig")["config"]
    config["members"][member.index] |= {"priority": 0, "hidden": True} | settings
    config["version"] += 1
    wait_until(lambda: admin.command("replSetReconfig", config))
    wait_until(lambda: member.client.admin.command("hello").get("hidden"))


@pytest.mark.parametrize("loses", ["its role", "its role's right"])
def test_a_user_that_passes_only_on_a_delayed_member_is_named(old, mirror_as, loses):
    """KB1717"""
    admin, delayed = old.client.admin, old.followers()[0]
    admin.command("createRole", "strong", privileges=[], roles=["root"])
    admin.command("createUser", "app", pwd="x", roles=["strong"], **EVERYWHERE)
    configure(old, delayed, secondaryDelaySecs=3600)
    if loses == "its role":
        admin.command("revokeRolesFromUser", "app", roles=["strong"])
    else:
        admin.command("revokeRolesFromRole", "strong", roles=["root"])
    mirror = mirror_as("ops", "--accept", "unchecked-members")
    said = fails(mirror, "check", *mirror.flags)
    assert f"is lost: admin.app (until {delayed.address} catches up)\n" in said
    mirror.start("--accept", "unblocked-users").following().finish()


def test_a_login_without_root_needs_consent_for_a_delayed_member_too(old, mirror_as):
    """KB1717, KB1720: that member does not know the login, so it cannot be asked."""
    delayed = old.followers()[0]
    configure(old, delayed, secondaryDelaySecs=3600)
    old.client.admin.command("createUser", "mover", pwd="x", roles=ALL_BUT_ROOT)
    mirror = mirror_as("mover", "--accept", "unblocked-users")
    assert f"be lost: {delayed.address}\n" in fails(mirror, "check", *mirror.flags)
    mirror.start("--accept", "unchecked-members").following().finish()


def test_finish_fails_while_a_lagging_member_does_not_know_its_login(old, mirror_as):
    """KB1717, KB1720"""
    lagging = old.followers()[0]
    admin = lagging.new_client().admin
    admin.command("fsync", lock=True)
    try:
        old.client.admin.command("createUser", "mover", pwd="x", roles=ALL_BUT_ROOT)
        mirror = mirror_as("mover", "--accept", "unblocked-users").start().following()
        fails(mirror, "finish", "--max-pause-seconds", 4)
        assert writers(old)
    finally:
        admin.command("fsyncUnlock")
    mirror.finish()


def test_finish_waits_for_anybodys_merge_that_a_follower_has_just_begun(old, make_set, make_mirror):
    """KB1717: a follower that lagged until then may have given it root."""
    new, follower, merges = make_set(1, name="new"), old.followers()[0], []
    old.client.shop.command("createUser", "app", pwd="x", roles=["readWrite"], **EVERYWHERE)
    request = {"aggregate": "c", "pipeline": [{"$merge": "report"}], "cursor": {}}
    leader, looks = old.leader(), []

    def merge():
        with MongoClient(f"mongodb://app:x@{follower.address}/shop?directConnection=true") as app:
            return app.shop.command(request, read_preference=ReadPreference.NEAREST)

    def answer(request, forward):
        if b"effectiveUsers" in request and not merges:
            merges.append(pool.submit(merge))
            reach()
        elif merges and b"replSetGetConfig" in request:
            looks.append(request)
            if len(looks) == 10:
                held.close()
        return forward(request)

    with ThreadPoolExecutor() as pool, relay(leader, answer) as address:
        uris = (f"mongodb://ops:x@{address}/?directConnection=true", new.uri)
        with (
            contextlib.closing(make_mirror(old, new, uris=uris)) as mirror,
            contextlib.ExitStack() as held,
        ):
            point = fail_point(follower, "hangWhileBuildingDocumentSourceMergeBatch")
            reach = held.enter_context(point)
            mirror.start().following().finish()
        assert merges[0].result()["ok"]
    assert new.client.shop.report.count_documents({}) == 2


def test_a_later_time_of_an_earlier_term_does_not_count_as_caught_up(old, mirror_as):
    """KB1770: a relay answers as a member would that has yet to roll back."""
    stale = {"lastWrite": {"opTime": {"ts": Timestamp(2**32 - 1, 1), "t": Int64(0)}}}
    member, is_stale = old.followers()[0], [True]

    def answer(request, forward):
        reply = forward(request)
        if is_stale and request[BODY_OFFSET + 5 :].startswith(b"hello\0") and b"lsid" in request:
            return reply_to(request, decode(reply[BODY_OFFSET:]) | stale)
        return reply

    with relay(member, answer) as address:
        try:
            configure(old, member, host=address, votes=0)
            mirror = mirror_as("ops").start().following()
            fails(mirror, "finish", "--max-pause-seconds", 4)
            is_stale.clear()
            mirror.finish()
        finally:
            for each in old.members:  # Their connections would keep the relay open.
                each.kill()
