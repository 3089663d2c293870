"""The pause of mirrors, and what they check and copy."""

import threading

from known_bugs import known_bug
from mirror_tools import watched_mirror
from replica_tools import running_out
from write_blocks import move


@known_bug("KB1090", "views have no events, so the pause lists every database")
def test_the_pause_has_no_request_for_each_database(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    names = {f"firm{number}" for number in range(20)}
    for name in names:
        source.client[name].c.insert_one({})
    in_pause = []

    def before(command):
        if in_pause or "setWriteBlock" in command:
            in_pause.append(command["$db"])

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.finish()
    assert not names <= set(in_pause)


@known_bug("KB1154", "a finish waits while a large collection is replaced faster than it is copied")
def test_a_large_collection_that_is_always_replaced_holds_up_no_finish(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    client, lock, rounds = source.client, threading.Lock(), []
    client.staging.c.insert_many({} for _ in range(20_001))

    def replace():
        client.staging.c.aggregate([{"$out": "report"}])
        rename = {"renameCollection": "staging.report", "to": "shop.report", "dropTarget": True}
        return client.admin.command(rename, check=False)["ok"]

    def before(command):
        with lock:
            if command.get("find") == "report" and len(rounds) < 60:
                rounds.append(replace())

    with watched_mirror(make_mirror, source, target, before, "--db", "shop") as mirror:
        replace()
        mirror.finish()
    assert not all(rounds)  # The pause has stopped that program.


@known_bug("KB1598", "a $out that began before the block is not left out with its destination")
def test_a_way_back_leaves_out_a_running_out_onto_the_new_sets_own(make_set, make_mirror):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    new.client.shop.never.insert_one({})
    move(make_mirror, old, new)
    running_out(new.client.shop)
    make_mirror(new, old).start().following()
    assert old.client.shop.list_collection_names() == ["c"]


@known_bug("KB1599", "check overlooks an empty collection's equal index under another name")
def test_a_firms_move_that_passes_its_check_finishes(make_set, make_mirror):
    old, new = make_set(1, name="old"), make_set(1, name="new")
    old.client.shop.c.create_index("k", unique=True)
    old.client.shop.c.insert_one({"firm": 42, "k": 1})
    new.client.shop.c.create_index("k", unique=True, name="other")
    where = ("--where", '{"firm": 42}')
    mirror = make_mirror(old, new, *where)
    if mirror.command("check", *where, check=False).returncode == 0:
        mirror.start().following().finish()
