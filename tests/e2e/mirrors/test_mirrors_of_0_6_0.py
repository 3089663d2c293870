"""A mirror that the real release 0.6.0 began or finished is continued, reversed or given up."""

import subprocess
import threading

import pytest
from bson import decode_iter
from harness import TIMEOUT
from limits.test_old_costly_entries import start_old, upgrade
from mirror_tools import BODY_OFFSET, assert_equal, contents
from mongodb import MongoSet
from relay import relay
from write_blocks import fails, lift_by_hand, move, writers

FIRM = {"firm": 42}
WHERE = ("--where", '{"firm": 42}')


@pytest.fixture(params=["mongodb", "underway"])
def old(request, make_set):
    members = make_set(1, kind=MongoSet) if request.param == "mongodb" else make_set(1, name="old")
    members.client.shop.c.create_index("at", expireAfterSeconds=3600)
    members.client.shop.c.insert_one(dict(FIRM))
    return members


@pytest.fixture
def new(make_set):
    return make_set(1, name="new")


@pytest.fixture
def begin(make_mirror, release_0_6_0):
    def begin(source, target, *flags, **options):
        mirror = make_mirror(source, target, *flags, **options)
        mirror.binary = release_0_6_0
        records = target.client.admin.underway_mirror
        saved = {
            "pairs.heldExpiry.0" if isinstance(target, MongoSet) else "pairs.0": {"$exists": 1}
        }
        return mirror.start().following().wait_until(lambda: records.find_one(saved))

    return begin


def start_finish(mirror):
    limit = ("--max-pause-seconds", str(TIMEOUT))
    return subprocess.Popen([mirror.binary, "mirror", "finish", *mirror.ends, *limit])


def finish(mirror):
    assert start_finish(mirror).wait() == 0
    assert mirror.exit_code() == 0


@pytest.mark.parametrize("then", ["finish", "discard"])
def test_an_unfinished_mirror(old, new, begin, make_mirror, then):
    earlier = begin(old, new)
    assert "of this release first" in fails(earlier, "finish")
    old.client.shop.c.insert_one({})
    if then == "finish":
        mirror = make_mirror(old, new).start()
        assert earlier.exit_code() == 1
        mirror.following().finish()
        assert_equal(mirror)
        assert writers(old, new) == [new]
    else:
        earlier.command("abort", "--discard")
        assert earlier.exit_code() == 1
        assert not contents(new.client.shop)
        assert writers(old, new) == [old, new]


@pytest.mark.parametrize("then", ["finish", "abort"])
def test_a_mirror_that_died_in_its_pause(old, new, begin, make_mirror, then):
    paused = threading.Event()

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if not (command.get("global") or "setWriteBlock" in command):
            return reply
        finishing.kill()
        earlier.kill()
        return paused.set()

    with relay(old.members[0], answer) as address:
        earlier = begin(old, new, uris=(f"mongodb://{address}/?directConnection=true", new.uri))
        with start_finish(earlier) as finishing:
            assert paused.wait(TIMEOUT)
    assert not writers(old, new)
    mirror = make_mirror(old, new)
    if then == "finish":
        mirror.start().wait_until(lambda: writers(old)).finish()
        assert_equal(mirror)
    else:
        mirror.command("abort")
    assert writers(old, new) == [new if then == "finish" else old]


def test_a_finished_mirror_has_a_way_back(old, new, begin, make_mirror):
    finish(begin(old, new))
    assert make_mirror(old, new).start().exit_code() == 0
    new.client.shop.c.insert_one({})
    back = move(make_mirror, new, old)
    assert "needs no second copy" in back.log()
    assert_equal(back)
    assert writers(old, new) == [old]


@pytest.mark.parametrize("old", ["mongodb"], indirect=True)
def test_a_rehearsal_has_no_claim_on_a_later_block(old, new, begin, make_mirror):
    finish(begin(old, new))
    lift_by_hand(old)
    old.client.admin.command({"setUserWriteBlockMode": 1, "global": True})
    for ends in ((old, new), (new, old)):
        assert make_mirror(*ends, "--accept", "unknown-block").start().exit_code() == 1


@pytest.mark.parametrize("then", ["finish", "discard", "lift"])
def test_an_unfinished_way_back(old, new, begin, make_mirror, then):
    before = contents(old.client.shop)
    finish(begin(old, new))
    begin(new, old).stop()
    back = make_mirror(new, old)
    if then == "finish":
        back.start().wait_until(lambda: "following" in back.log()).finish()
    else:
        if then == "lift":
            lift_by_hand(old)
            assert back.start().exit_code() == 1
        back.command("abort", "--discard")
    assert contents(old.client.shop) == before
    assert writers(old, new) == {"finish": [old], "discard": [new], "lift": [old, new]}[then]
    if then == "discard":
        assert_equal(move(make_mirror, new, old))


@pytest.mark.parametrize("old", ["underway"], indirect=True)
def test_a_firm_can_be_removed_once_its_way_back_is_given_up(old, new, begin, make_mirror):
    finish(begin(old, new, *WHERE))
    begin(new, old, *WHERE).command("abort", "--discard")
    assert "Deleted 1 " in make_mirror(old, new).command("remove", *WHERE).stdout
    assert writers(old, new, document=FIRM) == [new]


def test_a_way_back_drops_a_view_that_the_old_release_moved(make_set, make_mirror, release_0_6_0):
    """KB1600"""
    old, new = make_set(1, kind=MongoSet), start_old(make_set, release_0_6_0)
    old.client.shop.c.insert_one({})
    old.client.shop.create_collection("v", viewOn="c")
    outward = make_mirror(old, new)
    outward.binary = release_0_6_0
    finish(outward.start().following())
    upgrade(new, lambda member: member.stop()).client.shop.v.drop()
    make_mirror(new, old).start().following().finish()
    assert old.client.shop.list_collection_names(filter={"name": "v"}) == []


@pytest.mark.parametrize("old", ["underway"], indirect=True)
def test_discard_deletes_a_database_of_views_but_not_the_targets_own(old, new, begin):
    """KB1760"""
    old.client.reports.create_collection("v", viewOn="c")
    new.client.own.create_collection("v", viewOn="c")
    earlier = begin(old, new).wait_until(lambda: contents(new.client.reports))
    earlier.command("abort", "--discard")
    assert not contents(new.client.reports)
    assert contents(new.client.own)
