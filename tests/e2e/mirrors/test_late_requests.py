"""A request that reaches a target late changes no live data."""

import contextlib
import signal
import threading

import pytest
from bson import decode_iter
from harness import TIMEOUT, wait_until
from mirror_tools import BLOCKED, BODY_OFFSET, assert_equal, contents, watched_mirror
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from raw_wire import ask
from relay import relay
from write_blocks import fails, lift_by_hand, move


class Network:
    """Holds the first command to a set that `is_late`. Call `deliver` to let it arrive."""

    def __init__(self, is_late):
        self.is_late = is_late
        self.held, self.released, self.arrived = (threading.Event() for _ in range(3))

    def answer(self, request, forward):
        if self.held.is_set() or not self.is_late(next(decode_iter(request[BODY_OFFSET:]))):
            return forward(request)
        self.held.set()
        self.released.wait(TIMEOUT)
        reply = forward(request)
        self.arrived.set()
        return reply

    def deliver(self):
        self.released.set()
        assert self.arrived.wait(TIMEOUT)


@contextlib.contextmanager
def slow_mirror(make_mirror, source, target, is_late):
    network = Network(is_late)
    with relay(target.members[0], network.answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            try:
                yield mirror.start().following(), network
            finally:
                network.released.set()


def removes_c(command):
    return command.get("drop") == "c" or command.get("renameCollection") == "shop.c"


@pytest.fixture
def sets(make_set):
    source, target = make_set(1, name="old"), make_set(1, WITH_FAIL_POINTS, kind=MongoSet)
    source.client.shop.c.insert_one({"_id": 1, "n": 1})
    return source, target


def test_a_replaced_runs_drop_spares_the_next_copy(sets, make_mirror):
    """KB1530"""
    source, target = sets
    with slow_mirror(make_mirror, *sets, removes_c) as (first, network):
        source.client.shop.c.aggregate([{"$out": "c"}])
        assert network.held.wait(TIMEOUT)
        first.kill()
        move(make_mirror, *sets)
        network.deliver()
    assert target.client.shop.c.find_one()


CHANGES = {
    "create": (
        lambda db: db.create_collection("view", viewOn="c"),
        lambda db: db.view.drop(),
    ),
    "collMod": (
        lambda db: db.command("collMod", "c", validator={"n": 1}),
        lambda db: db.command("collMod", "c", validator={"n": {"$gt": 0}}),
    ),
    "renameCollection": (lambda db: db.c.rename("d"), lambda db: db.d.rename("c")),
    "createIndexes": (lambda db: db.c.create_index("n"), lambda db: db.c.drop_index("n_1")),
}


@pytest.mark.parametrize("verb", CHANGES)
def test_no_finish_passes_while_a_change_may_still_arrive(sets, make_mirror, verb):
    """KB1541"""
    change, undo = CHANGES[verb]
    usual = {"validationLevel": "strict", "validationAction": "error"}  # MongoDB then lists them.
    sets[0].client.shop.command("collMod", "c", validator={"n": {"$gte": 0}}, **usual)
    armed = threading.Event()
    with slow_mirror(make_mirror, *sets, lambda c: armed.is_set() and verb in c) as (
        first,
        network,
    ):
        armed.set()
        change(sets[0].client.shop)
        assert network.held.wait(TIMEOUT)
        first.kill()
        undo(sets[0].client.shop)
        second = make_mirror(*sets).start().following()
        assert f"has not answered the mirror's {verb}" in fails(second, "finish")
        network.deliver()
        second.finish()
    assert_equal(second)


def test_an_operator_can_vouch_that_a_change_is_lost(sets, make_mirror):
    with slow_mirror(make_mirror, *sets, lambda c: c.get("create") == "d") as (first, network):
        sets[0].client.shop.d.insert_one({})
        assert network.held.wait(TIMEOUT)
        first.kill()
        second = make_mirror(*sets).start().following()
        second.command("finish", "--accept", "late-change", "--max-pause-seconds", TIMEOUT)


def test_a_run_that_froze_after_its_change_arrived_holds_up_no_finish(sets, make_mirror):
    source, target = sets
    first = make_mirror(*sets).start().following()
    with fail_point(target, "hangAfterInitializingIndexBuild") as reached:
        source.client.shop.c.create_index("n")
        reached()
        first.process.send_signal(signal.SIGSTOP)
    assert_equal(move(make_mirror, *sets))


def forget_sessions(mongodb):
    """As MongoDB does after half an hour."""
    everything = {"delete": "transactions", "deletes": [{"q": {}, "limit": 0}]}
    assert ask(mongodb.members[0], everything, "config")["n"]  # It must be sent in no session.


def test_a_frozen_run_writes_nothing_once_its_sessions_have_lapsed(sets, make_mirror):
    """KB1538"""
    source, target = sets
    armed, frozen = threading.Event(), threading.Event()

    def before(command):
        if armed.is_set() and not frozen.is_set() and command.get("find") == "c":
            first.process.send_signal(signal.SIGSTOP)
            frozen.set()

    with watched_mirror(make_mirror, *sets, before) as first:
        wait_until(target.client.shop.c.find_one)
        armed.set()
        source.client.shop.c.update_one({}, {"$set": {"n": 2}})
        assert frozen.wait(TIMEOUT)
        move(make_mirror, *sets)
        target.client.shop.c.update_one({}, {"$set": {"n": 3}})
        forget_sessions(target)
        first.process.send_signal(signal.SIGCONT)
        assert first.exit_code() == 1
    assert target.client.shop.c.find_one()["n"] == 3


def test_a_way_backs_late_drop_leaves_live_mongodb_alone(make_set, make_mirror):
    """KB1251"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    move(make_mirror, old, new)
    with slow_mirror(make_mirror, new, old, removes_c) as (back, network):
        new.client.shop.c.drop()
        assert network.held.wait(TIMEOUT)
        lift_by_hand(old)
        old.client.shop.c.insert_one({})
        network.deliver()
        assert back.exit_code() == 1
    assert old.client.shop.c.count_documents({}) == 2


@pytest.mark.parametrize("change", ["updateUser", "dropUser"])
def test_a_way_backs_late_change_leaves_live_mongodbs_users_alone(make_set, make_mirror, change):
    """KB1251"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    old.client.shop.command("createUser", "app", pwd="x", roles=["read"])
    move(make_mirror, old, new)
    before = old.client.admin.system.users.find_one()

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if "dropUser" in command or "system.users" in map(command.get, ("update", "delete")):
            lift_by_hand(old)
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        new.client.shop.command(change, "app", **({"pwd": "y"} if change == "updateUser" else {}))
        assert back.exit_code() == 1
    assert old.client.admin.system.users.find_one() == before


@pytest.mark.parametrize("verb", ["create", "drop", "dropIndexes"])
def test_an_underway_target_refuses_a_change_that_was_sent_again(make_set, make_mirror, verb):
    """KB1630"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    shop, late = source.client.shop, []
    shop.c.create_index("n")
    change, undo = {
        "create": CHANGES["create"],
        "drop": (lambda db: db.c.drop(), lambda db: db.c.insert_one({})),
        "dropIndexes": CHANGES["createIndexes"][::-1],
    }[verb]

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if command.get(verb) == ("view" if verb == "create" else "c") and not late:
            return late.append(command)
        return forward(request)

    def is_equal():
        return contents(target.client.shop) == contents(shop)

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            mirror.start().following()
            for step in (change, undo):
                step(shop)
                mirror.wait_until(is_equal)
            [command] = late
            assert ask(target.members[0], command, command.pop("$db")).get("code") == BLOCKED
            mirror.finish()
    assert_equal(mirror)


def test_run_knows_its_own_next_epoch_after_losing_that_reply_too(make_set, make_mirror):
    """KB1682"""
    source, target = make_set(1, name="old"), make_set(1, name="new")
    changes, renewals = [], []

    def answer(request, forward):
        command = next(decode_iter(request[BODY_OFFSET:]))
        if command.get("create") == "c" and not changes:
            return changes.append(command)
        reply = forward(request)
        if changes and "update" in command and b"longestPause" in request:
            renewals.append((command["lsid"], command["txnNumber"]))
            if renewals[-1] == renewals[0]:  # However often it is sent.
                return None
        return reply

    with relay(target.members[0], answer) as address:
        uri = f"mongodb://{address}/?directConnection=true&serverSelectionTimeoutMS=5000"
        with contextlib.closing(make_mirror(source, target, uris=(source.uri, uri))) as mirror:
            mirror.start().following()
            source.client.shop.c.insert_one({})
            mirror.wait_until(lambda: renewals)  # Or the first such write could be the finish's.
            mirror.wait_until(target.client.shop.c.find_one).finish()
    assert_equal(mirror)


def kill_after_a_rename(make_mirror, source, target, change):
    """Kills a `run` once it has set a collection aside in the target for the source's `change`."""
    killed = threading.Event()

    def answer(request, forward):
        reply = forward(request)
        if "renameCollection" in next(decode_iter(request[BODY_OFFSET:])):
            mirror.kill()
            return killed.set()
        return reply

    with relay(target.members[0], answer) as address:
        uris = (source.uri, f"mongodb://{address}/?directConnection=true")
        with contextlib.closing(make_mirror(source, target, uris=uris)) as mirror:
            mirror.start().following()
            change(source.client.shop)
            assert killed.wait(TIMEOUT)
    return make_mirror(source, target)


@pytest.mark.parametrize("kind", [{}, {"kind": MongoSet}], ids=["Underway", "MongoDB"])
def test_a_forgotten_mirror_leaves_no_spare_name(make_set, make_mirror, kind):
    """KB1771"""
    source, target = make_set(1, name="old"), make_set(1, name="new", **kind)
    source.client.shop.c.insert_one({})
    killed = kill_after_a_rename(make_mirror, source, target, lambda db: db.c.rename("d"))
    killed.command("abort", "--forget")
    assert target.client.shop.list_collection_names() == ["c"]
    assert target.client.shop.c.find_one()


@pytest.mark.parametrize("is_taken", [False, True])
def test_nor_does_a_way_back_that_was_killed_in_a_drop(make_set, make_mirror, is_taken):
    """KB1771"""
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    shop = old.client.shop
    shop.c.insert_one({"_id": "old"})
    move(make_mirror, old, new)
    killed = kill_after_a_rename(make_mirror, new, old, lambda db: db.c.drop())
    [spare] = shop.list_collection_names()
    lift_by_hand(old)
    if is_taken:
        shop.c.insert_one({"_id": "live"})
    said = killed.command("abort", "--forget").stdout
    assert list(shop.c.find()) == [{"_id": "live" if is_taken else "old"}]
    assert (f"what was shop.c is in shop.{spare}" in said) == is_taken
    assert bool(shop[spare].find_one()) == is_taken
