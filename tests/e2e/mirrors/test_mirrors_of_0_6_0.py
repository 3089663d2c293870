"""A mirror that the real release 0.6.0 finished has a way back. An unfinished one is refused."""

import subprocess

import pytest
from harness import TIMEOUT
from limits.test_old_costly_entries import start_old, upgrade
from mirror_tools import assert_equal, contents
from mongodb import MongoSet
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
def test_an_unfinished_mirror_is_refused_with_a_step_that_works(
    old, new, begin, make_mirror, older, then
):
    begin(old, new).stop()
    mirror = make_mirror(old, new)
    step = "Use the command of release 0.6.1"
    assert mirror.start().exit_code() == 1 and step in mirror.log()
    assert step in fails(mirror, "finish") and step in fails(mirror, "abort", "--discard")
    assert writers(old, new)[0] is old

    mirror = make_mirror(old, new)
    mirror.binary = older
    if then == "finish":
        finish(mirror.start().wait_until(lambda: "following" in mirror.log()))
        assert_equal(mirror)
        assert writers(old, new) == [new]
    else:
        subprocess.run([older, "mirror", "abort", "--discard", *mirror.ends], check=True)
        assert not contents(new.client.shop)
        assert writers(old, new) == [old, new]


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


@pytest.mark.parametrize("old", ["underway"], indirect=True)
def test_a_firm_that_it_moved_can_be_removed(old, new, begin, make_mirror):
    finish(begin(old, new, *WHERE))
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
