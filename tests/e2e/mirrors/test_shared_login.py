"""MongoDB's block stops an application that shares the mirror's login too (KB1194)."""

import threading

import pytest
from bson import decode_iter
from harness import TIMEOUT
from locked_set import key_flags
from mirror_tools import BODY_OFFSET, assert_equal
from mongodb import MongoSet
from relay import relay
from write_blocks import fails, lift_by_hand, writers

ROOT = [{"role": "root", "db": "admin"}]


@pytest.fixture
def old(make_set, tmp_path):
    """Its client is the application."""
    members = make_set(1, ["--keyFile", key_flags(tmp_path / "key")[1]], kind=MongoSet)
    members.new_client().admin.command("createUser", "ops", pwd="x", roles=["root"])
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
