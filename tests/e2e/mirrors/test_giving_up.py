"""Rehearsals, aborts and ways back that are given up delete no live data and leave one writer."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from bson import decode_iter
from harness import TIMEOUT, underway
from mirror_tools import BODY_OFFSET, assert_equal, contents, documents
from mongodb import MongoSet
from relay import relay, reply_to
from write_blocks import fails, lift_by_hand, move, writers

FIRM = {"firm": 42}
WHERE = ("--where", '{"firm": 42}')


@pytest.fixture(params=["mongodb", "underway"])
def old(request, make_set):
    members = make_set(1, kind=MongoSet) if request.param == "mongodb" else make_set(1, name="old")
    members.client.shop.c.insert_many({"_id": n, "firm": 41 + n % 2} for n in range(10))
    return members


@pytest.fixture
def new(make_set):
    return make_set(1, name="new")


from_underway = pytest.mark.parametrize("old", ["underway"], indirect=True)
from_mongodb = pytest.mark.parametrize("old", ["mongodb"], indirect=True)


def restored(make_set, backup):
    members = make_set(1, name="restored", start=False)
    underway("restore", backup, "--dir", members.members[0].dir)
    return members.start()


def test_a_way_back_stops_once_the_old_set_takes_writes(old, new, make_mirror):
    move(make_mirror, old, new)
    back = make_mirror(new, old).start().following()
    lift_by_hand(old)
    new.client.drop_database("shop")
    assert back.exit_code() == 1
    assert back.start().exit_code() == 1
    assert "Nothing was deleted" in back.command("abort", "--discard").stdout
    assert old.client.shop.c.count_documents({}) == 10


@from_mongodb
@pytest.mark.parametrize("begun", [False, True])
def test_a_block_that_is_set_again_by_hand_is_no_mirrors(old, new, make_mirror, begun):
    outward, back = move(make_mirror, old, new), make_mirror(new, old)
    if begun:
        back.start().following().stop()
    lift_by_hand(old)
    old.client.shop.c.insert_one({"_id": "live"})
    old.client.admin.command({"setUserWriteBlockMode": 1, "global": True})
    assert back.start().exit_code() == 1
    assert outward.start().exit_code() == 1
    assert old.client.shop.c.find_one("live")


@from_mongodb
def test_an_operator_can_vouch_for_a_block_that_is_older_than_the_oplog(old, new, make_mirror):
    move(make_mirror, old, new)
    # As it looks to a leader that joined after the move.
    old.client.admin.underway_mirror.update_one({"_id": "pause"}, {"$set": {"holds.0.stoodAt": 1}})
    new.client.shop.c.insert_one({})
    make_mirror(new, old).command("check", "--accept", "unknown-block")  # KB1604
    assert "--accept unknown-block" in fails(make_mirror(new, old), "check")
    assert_equal(move(make_mirror, new, old, "--accept", "unknown-block"))
    assert writers(old, new) == [old]


def test_a_rehearsal_with_a_way_back_leaves_nothing_behind(old, new, make_mirror):
    old.client.shop.c.create_index("at", expireAfterSeconds=3600)
    before, collections = contents(old.client.shop), list(old.client.shop.list_collections())
    rehearsal = move(make_mirror, old, new)
    tried = make_mirror(new, old).start().following()
    tried.command("abort")
    tried.exit_code()
    new.client.drop_database("shop")
    assert rehearsal.start().exit_code() == 1
    lift_by_hand(old)
    assert contents(old.client.shop) == before
    move(make_mirror, old, new)
    back = move(make_mirror, new, old)
    assert "needs no second copy" in back.log()
    assert list(old.client.shop.list_collections()) == collections
    assert writers(old, new) == [old]


def test_a_discarded_way_back_leaves_the_old_copy_blocked_and_can_begin_again(
    old, new, make_mirror
):
    move(make_mirror, old, new)
    new.client.shop.later.insert_one({})
    back = make_mirror(new, old).start().wait_until(lambda: old.client.shop.later.find_one())
    back.command("abort", "--discard")
    assert back.exit_code() == 1
    assert old.client.shop.c.count_documents({}) == 10
    assert writers(old, new) == [new]
    new.client.shop.c.delete_one({})
    assert_equal(move(make_mirror, new, old))
    assert writers(old, new) == [old]


@from_underway
def test_a_firm_whose_way_back_is_given_up_can_be_removed_and_stays_refused(old, new, make_mirror):
    outward = move(make_mirror, old, new, *WHERE)
    new.client.shop.later.insert_one(dict(FIRM))
    back = make_mirror(new, old, *WHERE).start()
    back.wait_until(lambda: documents(old.client.shop.later)).command("abort")
    assert "abort --discard" in fails(outward, "remove", *WHERE)
    back.command("abort", "--discard")
    assert "Deleted 6 " in outward.command("remove", *WHERE).stdout
    back.start().following().command("abort", "--discard")
    assert not documents(old.client.shop.c, FIRM)
    assert writers(old, new, document=FIRM) == [new]


def test_the_way_back_leaves_out_what_the_first_mirror_did(old, new, make_mirror):
    own = [new.client.crm.c, new.client.shop.own]
    for collection in own:
        collection.insert_one({})
    move(make_mirror, old, new)
    move(make_mirror, new, old)
    for collection in own:
        collection.insert_one({})
    assert not old.client.crm.c.find_one() and not old.client.shop.own.find_one()
    assert writers(old, new) == [old]


@from_underway
def test_a_copy_that_became_the_live_data_is_never_deleted(old, new, make_set, make_mirror):
    first = make_mirror(old, new, "--db", "shop").start().following()
    second = make_mirror(make_set(1), new, "--db", "crm")
    assert "--accept-data-loss" in fails(second, "abort", "--discard")
    first.command("abort")
    lift_by_hand(new)
    new.client.shop.c.insert_one({})
    assert first.start().exit_code() == 1
    assert writers(new) == [new]
    second.command("check", "--db", "crm")
    second.command("abort", "--discard", "--accept-data-loss")
    assert new.client.shop.c.count_documents({}) == 11


@from_underway
@pytest.mark.parametrize("flags", [["--forget"], ["--discard", "--accept-data-loss"]], ids=str)
@pytest.mark.parametrize("doubt", ["lost source", "mongodb target"])
def test_a_copy_that_may_be_live_needs_a_choice(old, make_set, make_mirror, doubt, flags):
    target = make_set(1, kind=MongoSet) if doubt == "mongodb target" else make_set(1, name="new")
    old.client.shop.c.create_index("at", expireAfterSeconds=3600)
    expected = contents(old.client.shop) if flags == ["--forget"] else {}
    mirror = make_mirror(old, target).start().following()
    records = target.client.admin.underway_mirror
    mirror.wait_until(lambda: records.find_one({"pairs.indexed": True})).stop()
    if doubt == "lost source":
        old.kill_all()
        mirror.ends[1] += "&serverSelectionTimeoutMS=300"
    assert "nothing was deleted" in fails(mirror, "abort", "--discard")
    assert target.client.shop.c.count_documents({}) == 10
    mirror.command("abort", *flags)
    assert contents(target.client.shop) == expected
    assert writers(target) == [target]


@from_underway
def test_a_discard_keeps_what_a_source_on_old_disks_has_lost(old, new, make_mirror, tmp_path):
    [member] = old.members
    member.stop()
    shutil.copytree(member.dir, tmp_path / "old disk")
    old.start().client.shop.c.insert_one({"_id": "later"})
    mirror = make_mirror(old, new).start().following()
    records = new.client.admin.underway_mirror
    mirror.wait_until(lambda: records.find_one({"sourceCount": {"$gt": 0}})).stop()
    member.stop()
    shutil.rmtree(member.dir)
    shutil.copytree(tmp_path / "old disk", member.dir)
    member.clear_mark()
    old.start()
    assert "has lost changes" in fails(mirror, "abort", "--discard")
    assert new.client.shop.c.find_one("later")


@from_underway
def test_a_record_that_a_dump_has_carried_deletes_nothing(old, new, make_set, make_mirror):
    third = make_set(1)
    for number in range(6):
        third.client.crm[f"c{number}"].insert_one({})
    before = contents(third.client.crm)
    make_mirror(old, new).start().following()
    third.client.admin.underway_mirror.insert_many(new.client.admin.underway_mirror.find())
    make_mirror(old, third).command("abort", "--discard")
    assert contents(third.client.crm) == before


@from_underway
def test_a_backup_of_the_target_cannot_undo_a_later_finish(
    old, new, make_set, make_mirror, tmp_path
):
    mirror = make_mirror(old, new).start().following()
    underway("backup", tmp_path / "backup", "--uri", new.uri)
    mirror.finish()
    copy = restored(make_set, tmp_path / "backup")
    assert "may have finished" in fails(make_mirror(old, copy), "abort", "--discard")
    assert copy.client.shop.c.count_documents({}) == 10
    assert writers(old, new, copy) == [new]


@from_underway
@pytest.mark.parametrize("then", ["remove", "return"])
def test_a_restored_old_set_keeps_its_link_to_a_firm(
    old, new, make_set, make_mirror, tmp_path, then
):
    move(make_mirror, old, new, *WHERE)
    underway("backup", tmp_path / "backup", "--uri", old.uri)
    old = restored(make_set, tmp_path / "backup")
    if then == "remove":
        make_mirror(old, new).command("remove", *WHERE)
        assert old.client.shop.c.distinct("firm") == [41]
    else:
        new.client.shop.c.delete_one(FIRM)
        move(make_mirror, new, old, *WHERE)
        assert old.client.shop.c.count_documents(FIRM) == 4
    assert writers(old, new, document=FIRM) == [new if then == "remove" else old]


@from_underway
def test_a_finish_fails_once_the_targets_block_was_lifted(old, new, make_mirror):
    mirror = make_mirror(old, new).start().following()
    lift_by_hand(new)
    assert mirror.try_finish().returncode == 1
    assert mirror.exit_code() == 1
    assert writers(old) == [old]


@pytest.mark.parametrize("lifted_at", ["update", "commitTransaction"])
def test_a_way_backs_late_write_overwrites_none_of_live_mongodb(make_set, make_mirror, lifted_at):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({"_id": 1})
    move(make_mirror, old, new)
    armed, writes = threading.Event(), []

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if armed.is_set() and command.get(lifted_at) in ("c", 1) and not writes:
            lift_by_hand(old)
            writes.append(pool.submit(old.client.shop.c.replace_one, {}, {"by": "application"}))
            wait(writes, timeout=1)  # At the commit, the way back holds the document.
        return forward(request)

    with ThreadPoolExecutor() as pool, relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        armed.set()
        new.client.shop.c.replace_one({}, {"by": "the way back"})
        back.exit_code()
    assert writes[0].result().modified_count == 1
    assert old.client.shop.c.find_one()["by"] == "application"


def test_a_way_backs_late_delete_leaves_live_mongodb_alone(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    move(make_mirror, old, new)

    def answer(request, forward):
        if next(decode_iter(request[BODY_OFFSET:])).get("delete") == "c":
            lift_by_hand(old)
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        new.client.shop.c.delete_one({})
        back.exit_code()
    assert old.client.shop.c.find_one()


def test_a_way_back_halves_a_batch_that_no_transaction_holds(make_set, make_mirror):
    """KB1592"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    move(make_mirror, old, new)
    new.client.shop.c.insert_many({"pad": "x" * size} for size in [100] * 50 + [5000])

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if command.get("startTransaction") and "c" in command.values() and len(request) > 2000:
            return reply_to(request, {"ok": 0, "code": 388, "errmsg": "it will not fit the cache"})
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        back.finish()
    assert contents(old.client.shop) == contents(new.client.shop)


def test_a_way_back_that_is_stopped_leaves_no_transaction_open(make_set, make_mirror):
    """KB1593"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    move(make_mirror, old, new)
    armed, signalled = threading.Event(), threading.Event()

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if armed.is_set() and command.get("startTransaction") and not signalled.is_set():
            back.process.terminate()
            signalled.set()
            time.sleep(1)
        return reply

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        armed.set()
        new.client.shop.c.update_one({}, {"$set": {"n": 1}})
        assert back.exit_code() == 0
    assert old.client.admin.command("serverStatus")["transactions"]["currentOpen"] == 0


def test_abort_ends_the_transaction_of_a_way_back_that_was_killed(make_set, make_mirror):
    """KB1593"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    move(make_mirror, old, new)
    killed = threading.Event()

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if command.get("startTransaction") and command.get("update") == "c":
            back.kill()
            return killed.set()
        return reply

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        new.client.shop.c.update_one({}, {"$set": {"n": 1}})
        assert killed.wait(TIMEOUT)
    make_mirror(new, old).command("abort")
    assert old.client.admin.command("serverStatus")["transactions"]["currentOpen"] == 0


def test_a_copy_that_is_kept_in_the_middle_of_its_builds_expires(make_set, make_mirror):
    """KB1629"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.create_index("at", expireAfterSeconds=3600)
    killed = threading.Event()

    def answer(request, forward):
        reply = forward(request)
        if next(decode_iter(request[BODY_OFFSET:])).get("createIndexes") == "c":
            mirror.kill()
            return killed.set()
        return reply

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        mirror = make_mirror(source, target, uris=uris)
        mirror.start()
        assert killed.wait(TIMEOUT)
    make_mirror(source, target).command("abort", "--forget")
    assert contents(target.client.shop) == contents(source.client.shop)


def test_so_does_one_that_is_kept_just_after_a_rename(make_set, make_mirror):
    """KB1684"""
    source, target = make_set(1, name="old"), make_set(1, kind=MongoSet)
    source.client.shop.c.create_index("at", expireAfterSeconds=3600)
    killed = threading.Event()

    def answer(request, forward):
        reply, command = forward(request), next(decode_iter(request[BODY_OFFSET:]))
        if "renameCollection" in command and command["to"] == "shop.d":
            mirror.kill()
            return killed.set()
        return reply

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        mirror = make_mirror(source, target, uris=uris).start().following()
        source.client.shop.c.rename("d")
        assert killed.wait(TIMEOUT)
    make_mirror(source, target).command("abort", "--forget")
    assert contents(target.client.shop) == contents(source.client.shop)
