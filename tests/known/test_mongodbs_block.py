"""What a mirror cannot make safe, since MongoDB's block has no limit, condition or pass."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bson import decode_iter
from harness import BINARY, TIMEOUT, wait_until
from known_bugs import known_bug
from mirror_tools import BODY_OFFSET, watched_mirror
from mongodb import MongoSet
from relay import relay
from write_blocks import lift_by_hand, move, writers

LIMIT = 10


@known_bug("KB1208", "no process is left to lift MongoDB's block")
def test_the_pause_of_mongodb_ends_at_its_limit(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    paused = threading.Event()

    def answer(request, forward):
        if not next(decode_iter(request[BODY_OFFSET:])).get("global"):
            return forward(request)
        finish.kill()
        mirror.kill()
        forward(request)
        return paused.set()

    with relay(old.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", new.uri)
        mirror = make_mirror(old, new, uris=uris).start().following()
        command = [BINARY, "mirror", "finish", *mirror.ends, "--max-pause-seconds", str(LIMIT)]
        with subprocess.Popen(command) as finish:
            paused.wait(TIMEOUT)
    time.sleep(LIMIT + 2)
    assert writers(old)


@known_bug("KB1091", "a late block lands on MongoDB, and stays until the next abort")
def test_a_block_that_reaches_mongodb_late_is_void(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.insert_one({})
    failed = threading.Event()

    def before(command):
        if command.get("global"):
            mirror.kill()
            make_mirror(old, new).command("abort")
            failed.wait(TIMEOUT)

    with watched_mirror(make_mirror, old, new, before) as mirror:
        mirror.try_finish()
        failed.set()
    assert writers(old)


@known_bug("KB1257", "MongoDB's block fails a statement that began after the last look")
def test_a_statement_that_begins_just_before_the_pause_is_whole(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    c = old.client.shop.c
    c.insert_many({"_id": n} for n in range(20))

    def before(command):
        if command.get("global"):
            pool.submit(c.update_many, {"$where": "sleep(200) || true"}, {"$set": {"fee": 1}})
            wait_until(lambda: c.find_one({"fee": 1}))

    with ThreadPoolExecutor() as pool, watched_mirror(make_mirror, old, new, before) as mirror:
        mirror.finish()
    assert new.client.shop.c.count_documents({"fee": 1}) in (0, 20)


@known_bug("KB1251", "a change of an index that is on its way to MongoDB outlasts a lift by hand")
def test_a_way_backs_late_change_leaves_live_mongodbs_indexes_alone(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    old.client.shop.c.create_index("n")
    move(make_mirror, old, new)

    def answer(request, forward):
        if next(decode_iter(request[BODY_OFFSET:])).get("dropIndexes") == "c":
            lift_by_hand(old)
        return forward(request)

    with relay(old.members[0], answer) as address:
        uris = (new.uri, f"mongodb://{address}/?directConnection=true")
        back = make_mirror(new, old, uris=uris).start().following()
        new.client.shop.c.drop_index("n_1")
        back.exit_code()
    assert "n_1" in old.client.shop.c.index_information()


@known_bug("KB1593", "a killed run's transaction holds its documents until MongoDB ends it")
def test_a_killed_way_back_leaves_no_transaction_open(make_set, make_mirror):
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
        killed.wait(TIMEOUT)
    assert old.client.admin.command("serverStatus")["transactions"]["currentOpen"] == 0
