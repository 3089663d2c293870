"""Several mirrors of one set, and requests that come late, leave each datum with one writer."""

import contextlib
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import decode_iter
from harness import BINARY, TIMEOUT, wait_until
from mirror_tools import BODY_OFFSET, assert_equal, watched_mirror
from mongodb import MongoSet
from relay import relay
from write_blocks import blocks, fails, lift_by_hand, move, writers

BLOCKING_OTHERS = ("--accept", "blocking-others")
RESERVED, PAUSING, SEALED = 1, 2, 3


@pytest.fixture
def mongodb(make_set):
    members = make_set(1, kind=MongoSet)
    for name in ("shop", "crm"):
        members.client[name].c.insert_one({})
    return members


@pytest.fixture
def old(make_set):
    members = make_set(1, name="old")
    members.client.shop.c.insert_one({"firm": 42, "region": "eu"})
    return members


@pytest.fixture
def new(make_set):
    return make_set(1, name="new")


def command_in(request):
    return next(decode_iter(request[BODY_OFFSET:]))


def epoch_of(command):
    return command.get("setWriteBlock", {}).get("epoch")


@contextlib.contextmanager
def relayed(members, answer):
    with relay(members.members[0], answer) as address:
        yield f"mongodb://{address}/?directConnection=true"


def test_a_rehearsal_does_not_pass_for_the_real_move(mongodb, new, make_set, make_mirror):
    mirror = move(make_mirror, mongodb, new, "--db", "shop", *BLOCKING_OTHERS)
    lift_by_hand(mongodb)
    mongodb.client.shop.c.insert_one({})
    move(make_mirror, mongodb, make_set(1), "--db", "crm", *BLOCKING_OTHERS)
    assert "had already finished" in fails(mirror, "finish", "--db", "shop")
    assert mirror.start().exit_code() == 1
    new.client.drop_database("shop")
    mirror.start().following().finish()
    assert_equal(mirror)


def test_blocking_other_databases_needs_consent(mongodb, new, make_mirror):
    mirror = make_mirror(mongodb, new, "--db", "shop")
    assert "--accept blocking-others" in fails(mirror, "check", "--db", "shop")
    mongodb.client.drop_database("crm")
    mirror.start().following()
    mongodb.client.crm.c.insert_one({})
    assert "crm.c" in fails(mirror, "finish")
    assert writers(mongodb, database="crm")
    mirror.command("finish", *BLOCKING_OTHERS, "--max-pause-seconds", TIMEOUT)
    assert writers(mongodb, new) == [new]


def test_the_return_of_one_database_opens_another_only_with_consent(mongodb, new, make_mirror):
    move(make_mirror, mongodb, new, "--db", "shop", *BLOCKING_OTHERS)
    move(make_mirror, mongodb, new, "--db", "crm")
    back = make_mirror(new, mongodb, "--db", "shop")
    assert back.start().exit_code() == 1
    assert "its copy of crm" in back.log()
    assert writers(mongodb, new, database="crm") == [new]
    back.start("--accept", "opening-others").following().finish()
    assert writers(mongodb, new) == [mongodb]


def test_data_cannot_leave_mongodb_twice(mongodb, new, make_set, make_mirror):
    rival = make_mirror(mongodb, make_set(1)).start().following()
    move(make_mirror, mongodb, new)
    for command in ("check", "finish"):
        assert "another mirror" in fails(rival, command, "--accept", "unknown-block")
    assert writers(mongodb, new, rival.target) == [new]


def test_an_operators_block_needs_consent_and_outlasts_a_failed_finish(mongodb, new, make_mirror):
    mongodb.client.admin.command({"setUserWriteBlockMode": 1, "global": True})
    assert "--accept unknown-block" in fails(make_mirror(mongodb, new), "check")

    def before(command):
        if command.get("global"):
            make_mirror(mongodb, new).command("abort")

    with watched_mirror(make_mirror, mongodb, new, before, "--accept", "unknown-block") as mirror:
        assert "aborted" in mirror.try_finish().stderr
        assert mirror.exit_code() == 1
    assert not writers(mongodb)


def test_a_mongodb_target_takes_writes_after_any_mirror(mongodb, new, make_set, make_mirror):
    second = make_set(1)
    move(make_mirror, mongodb, new)
    move(make_mirror, new, second)
    for name in ("shop", "crm"):
        mongodb.client[name].command("drop", "c", mayBypassWriteBlocking=True)
    assert_equal(move(make_mirror, second, mongodb))
    assert writers(mongodb, new, second) == [mongodb]


def test_a_blocked_mongodb_target_fails_the_finish_before_the_pause(old, make_set, make_mirror):
    target = make_set(1, kind=MongoSet)
    mirror = make_mirror(old, target).start().following()
    target.client.admin.command({"setUserWriteBlockMode": 1, "global": True})
    assert "--accept opening-others" in fails(mirror, "finish")
    assert writers(old, target) == [old]
    mirror.command("finish", "--accept", "opening-others", "--max-pause-seconds", TIMEOUT)
    assert writers(old, target) == [target]


@pytest.mark.parametrize("where", ['{"region": "eu"}', '{"firm": 43}'])
def test_a_second_move_does_not_carry_a_firm_that_has_left(old, new, make_set, make_mirror, where):
    old.client.shop.c.insert_one({"firm": [42, 43]})
    second = make_mirror(old, make_set(1), "--where", where).start().following()
    first = move(make_mirror, old, new, "--where", '{"firm": 42}')
    for command in ("check", "finish"):
        assert "another mirror" in fails(second, command, "--where", where)
    old.client.shop.c.insert_one({"firm": 44})
    first.command("check", "--where", '{"firm": 44}')


@pytest.mark.parametrize("epoch", [RESERVED, PAUSING, SEALED])
def test_a_block_that_arrives_after_its_finish_has_failed_is_void(old, new, make_mirror, epoch):
    held, failed, arrived = (threading.Event() for _ in range(3))

    def answer(request, forward):
        if epoch_of(command_in(request)) != epoch:
            return forward(request)
        mirror.kill()
        held.set()
        failed.wait(TIMEOUT)
        forward(request)
        return arrived.set()

    with relayed(old, answer) as uri, ThreadPoolExecutor(1) as pool:
        mirror = make_mirror(old, new, uris=(uri, new.uri)).start().following()
        finish = pool.submit(mirror.try_finish)
        assert held.wait(TIMEOUT)
        mirror.command("abort")
        assert finish.result().returncode == 1
        failed.set()
        assert arrived.wait(TIMEOUT)
        assert writers(old, new) == [old]
        mirror.command("abort")
    assert not blocks(old)


def test_run_lifts_a_block_that_reached_mongodb_late(mongodb, new, make_mirror):
    """KB1091"""
    held, failed, arrived = (threading.Event() for _ in range(3))

    def answer(request, forward):
        if not command_in(request).get("global"):
            return forward(request)
        first.kill()
        held.set()
        failed.wait(TIMEOUT)
        forward(request)
        return arrived.set()

    with relayed(mongodb, answer) as uri, ThreadPoolExecutor(1) as pool:
        first = make_mirror(mongodb, new, uris=(uri, new.uri)).start().following()
        finish = pool.submit(first.try_finish)
        assert held.wait(TIMEOUT)
        second = make_mirror(mongodb, new)
        said = second.command("abort").stdout
        assert finish.result().returncode == 1
        mongodb.client.shop.later.insert_one({})
        second.start().wait_until(new.client.shop.later.find_one)
        failed.set()
        assert arrived.wait(TIMEOUT)
    second.wait_until(lambda: writers(mongodb))
    assert "may still arrive" in said


def test_abort_lifts_a_block_that_reached_mongodb_late(mongodb, new, make_mirror):
    direct, failed = make_mirror(mongodb, new), threading.Event()

    def before(command):
        if command.get("global"):
            mirror.kill()
            direct.command("abort")
            failed.wait(TIMEOUT)

    with watched_mirror(make_mirror, mongodb, new, before) as mirror:
        assert mirror.try_finish().returncode == 1
        failed.set()
    direct.command("abort")
    assert writers(mongodb, new) == [mongodb]


@pytest.mark.parametrize("fate", ["arrives", "is lost"])
def test_no_finish_passes_while_an_earlier_lift_may_arrive(mongodb, new, make_mirror, fate):
    killed, held, refused = (threading.Event() for _ in range(3))

    def answer(request, forward):
        turns_on = command_in(request).get("global")
        if turns_on is False and not held.is_set():
            held.set()
            refused.wait(TIMEOUT)
            if fate == "is lost":
                return None
        reply = forward(request)
        if turns_on and not killed.is_set():
            mirror.kill()
            killed.set()
        return reply

    with relayed(mongodb, answer) as uri, ThreadPoolExecutor(1) as pool:
        mirror = make_mirror(mongodb, new, uris=(uri, new.uri)).start().following()
        first = pool.submit(mirror.try_finish)
        assert held.wait(TIMEOUT)
        second = make_mirror(mongodb, new).start().following()
        said = second.try_finish().stderr
        refused.set()
        assert first.result().returncode == 1
    assert "--accept late-lift" in said
    if fate == "is lost":
        assert "--accept late-lift" in fails(second, "finish")
        second.command("finish", "--accept", "late-lift", "--max-pause-seconds", TIMEOUT)
    else:
        second.finish()
    assert writers(mongodb, new) == [new]


def test_a_run_that_stood_still_leaves_another_mirrors_block(mongodb, new, make_set, make_mirror):
    second = make_mirror(mongodb, make_set(1), "--db", "crm", *BLOCKING_OTHERS).start().following()
    mode, frozen = mongodb.client.config.user_writes_critical_sections, threading.Event()

    def before(command):
        if "listCollections" in command and not frozen.is_set() and mode.find_one():
            frozen.set()
            first.process.send_signal(signal.SIGSTOP)

    flags = ("--db", "shop", *BLOCKING_OTHERS)
    with watched_mirror(make_mirror, mongodb, new, before, *flags) as first:
        assert first.try_finish().returncode == 1
        second.finish()
        first.process.send_signal(signal.SIGCONT)
        first.following().stop()
    assert not writers(mongodb, database="crm")


@pytest.mark.parametrize("kind", ["mongodb", "old"])
def test_a_lift_by_hand_in_the_pause_fails_the_finish(request, kind, new, make_mirror):
    source, seen = request.getfixturevalue(kind), []

    def before(command):
        if command.get("global") or epoch_of(command) in (0, PAUSING):
            seen.append("block")
        elif "listCollections" in command and seen == ["block"]:
            seen.append("lift")
            lift_by_hand(source)

    with watched_mirror(make_mirror, source, new, before) as mirror:
        assert "was lifted" in mirror.try_finish().stderr
        assert writers(source, new) == [source]
        mirror.finish()
    assert writers(source, new) == [new]


def test_the_pause_ends_at_its_limit_without_the_target(mongodb, new, make_mirror):
    reachable, paused = threading.Event(), threading.Event()
    reachable.set()

    def to_source(request, forward):
        reply = forward(request)
        if command_in(request).get("global"):
            reachable.clear()
            paused.set()
        return reply

    def to_target(request, forward):
        reachable.wait(TIMEOUT)
        return forward(request)

    with (
        relayed(mongodb, to_source) as source_uri,
        relayed(new, to_target) as target_uri,
        contextlib.closing(make_mirror(mongodb, new, uris=(source_uri, target_uri))) as mirror,
        ThreadPoolExecutor(1) as pool,
    ):
        finish = pool.submit(fails, mirror.start().following(), "finish", "--max-pause-seconds", 5)
        assert paused.wait(TIMEOUT)
        wait_until(lambda: writers(mongodb), "the end of the pause")
        reachable.set()
        finish.result()
        mirror.following().stop()
    assert writers(mongodb, new) == [mongodb]


def test_the_pause_ends_at_its_limit_if_run_and_finish_both_die(old, new, make_mirror):
    def answer(request, forward):
        if epoch_of(command_in(request)) not in (0, PAUSING):
            return forward(request)
        finish.kill()
        mirror.kill()
        return replies.append(command_in(forward(request)))

    replies = []
    with relayed(old, answer) as uri:
        mirror = make_mirror(old, new, uris=(uri, new.uri)).start().following()
        command = [BINARY, "mirror", "finish", *mirror.ends, "--max-pause-seconds", "5"]
        with subprocess.Popen(command) as finish:
            wait_until(lambda: replies, "the block")
    assert replies[0]["ok"]
    wait_until(lambda: writers(old, new) == [old], "the end of the pause")


def test_a_mirror_that_agreed_is_undone_if_its_source_was_opened_first(old, new, make_mirror):
    def answer(request, forward):
        return None if command_in(request).get("liftWriteBlock") else forward(request)

    with relayed(new, answer) as uri:
        cut = make_mirror(old, new, uris=(old.uri, uri + "&serverSelectionTimeoutMS=5000"))
        assert cut.start().following().try_finish().returncode == 1
        assert cut.exit_code() == 1
    assert not writers(old, new)
    lift_by_hand(old)
    old.client.shop.c.insert_one({})
    mirror = make_mirror(old, new)
    assert "was lifted" in fails(mirror, "finish")
    mirror.command("abort")
    assert writers(old, new) == [old]
    mirror.start().following().finish()
    assert_equal(mirror)


def test_a_source_gets_no_field_that_early_mongodb_lacks(mongodb, new, make_mirror):
    fields = set()
    with watched_mirror(make_mirror, mongodb, new, fields.update) as mirror:
        mirror.finish()
    assert "update" in fields and "bypassEmptyTsReplacement" not in fields
