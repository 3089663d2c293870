"""The write blocks and the pause of mirrors."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from bson import decode_iter
from harness import TIMEOUT, wait_until
from known_bugs import known_bug
from mirror_tools import BLOCKED, BODY_OFFSET, watched_mirror
from mongodb import MongoSet
from relay import relay


@known_bug("KB1122", "MongoDB has one write block for all its databases")
def test_the_return_of_one_database_leaves_another_that_moved_blocked(make_set, make_mirror):
    old, new = make_set(1, kind=MongoSet), make_set(1, name="new")
    for name in ("returns", "stays"):
        old.client[name].c.insert_one({})
    for name in ("returns", "stays"):
        make_mirror(old, new, "--db", name).start().following().finish()
    make_mirror(new, old, "--db", "returns").start().following().finish()
    reply = old.client.stays.command("insert", "c", documents=[{}])
    assert [error["code"] for error in reply.get("writeErrors", [])] == [BLOCKED]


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


@known_bug("KB1091", "only the run that sent a late block knows of it")
def test_abort_lifts_a_block_that_arrived_after_its_finish_had_failed(make_set, make_mirror):
    source, target = make_set(1, name="old"), make_set(1, name="new")
    source.client.shop.c.insert_one({})
    failed = threading.Event()

    def before(command):
        if "setWriteBlock" in command:
            mirror.kill()
            failed.wait()

    def blocks():
        return source.client.admin.command("listWriteBlocks")["cursor"]["firstBatch"]

    with watched_mirror(make_mirror, source, target, before) as mirror:
        mirror.command("finish", "--max-pause-seconds", 5, check=False)
        failed.set()
        wait_until(blocks)
        mirror.command("abort")
    assert not blocks()


@known_bug("KB1152", "MongoDB's block has no name, so a late request lifts the next pause's")
def test_a_failed_finish_that_is_late_leaves_the_next_ones_block(make_set, make_mirror):
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    source.client.shop.c.insert_one({})
    killed, held, passed, lifted = (threading.Event() for _ in range(4))

    def answer(request, forward):
        blocks = next(decode_iter(request[BODY_OFFSET:])).get("global")
        late = blocks is False and not held.is_set()
        if blocks and not killed.is_set():
            killed.set()
            mirror.kill()
        if late:
            held.set()
            passed.wait(TIMEOUT)
        reply = forward(request)
        if late:
            replies.append(source.client.shop.command("insert", "c", documents=[{}]))
            lifted.set()
        return reply

    replies = []
    with relay(source.members[0], answer) as address, ThreadPoolExecutor(1) as pool:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        mirror = make_mirror(source, target, uris=uris).start().following()
        pool.submit(mirror.try_finish)
        held.wait(TIMEOUT)
        mirror.start().following().finish()
        passed.set()
        lifted.wait(TIMEOUT)
    assert [error["code"] for error in replies[0].get("writeErrors", [])] == [BLOCKED]


@known_bug("KB1140", "a run that wakes after its finish has failed lifts the block out of turn")
def test_a_run_that_stood_still_leaves_another_mirrors_block(make_set, make_mirror):
    old, one = make_set(1, kind=MongoSet), make_set(1, name="one")
    for name in ("first", "second"):
        old.client[name].c.insert_one({})
    second = make_mirror(old, make_set(1, name="two"), "--db", "second").start().following()
    blocks, frozen = old.client.config.user_writes_critical_sections, threading.Event()

    def before(command):
        if "listCollections" in command and not frozen.is_set() and blocks.find_one():
            frozen.set()
            first.process.send_signal(signal.SIGSTOP)

    with watched_mirror(make_mirror, old, one, before, "--db", "first") as first:
        first.try_finish()
        second.finish()
        first.process.send_signal(signal.SIGCONT)
        first.following().stop()
    reply = old.client.second.command("insert", "c", documents=[{}])
    assert [error["code"] for error in reply.get("writeErrors", [])] == [BLOCKED]
