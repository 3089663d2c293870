"""The pause of mirrors."""

import threading

from known_bugs import known_bug
from mirror_tools import watched_mirror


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
