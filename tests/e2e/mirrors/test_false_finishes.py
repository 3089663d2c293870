"""A finish must not pass with writes missing, or leave applications writing to both sets."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import underway, wait_until
from locked_set import key_flags
from mirror_tools import BLOCKED, assert_equal, watched_mirror
from mongodb import SHELL, MongoSet
from refusals import refused
from write_blocks import fails


def force(survivor):
    if isinstance(survivor.set, MongoSet):
        config = wait_until(lambda: survivor.client.admin.command("replSetGetConfig"))["config"]
        config["members"] = [config["members"][survivor.index]]
        wait_until(lambda: survivor.client.admin.command("replSetReconfig", config, force=True))
    else:
        flags = ("--accept-data-loss", "--uri", survivor.set.uri)
        underway("member", "force", survivor.address, *flags)
    survivor.set.leader()
    survivor.set.renew_client()


@pytest.mark.parametrize("kind", ["underway", "mongodb"])
def test_a_force_that_undoes_compared_writes_fails_the_finish(make_set, make_mirror, kind):
    source = make_set(1, name="old")
    target = make_set(3, kind=MongoSet) if kind == "mongodb" else make_set(3, name="new")
    shop = source.client.shop
    shop.c.insert_many({} for _ in range(5000))
    mirror = make_mirror(source, target).start().following()
    # A job holds the finish between its comparison and its pause.
    slow = {"indexes": [{"name": "n", "key": {"n": 1}}], "docsPerSecond": 1, "wait": False}
    shop.command("createIndexes", "c", **slow)
    with ThreadPoolExecutor(1) as pool:
        finish = pool.submit(mirror.try_finish)
        mirror.wait_until(lambda: "the source's jobs" in mirror.log())
        target.wait_until_caught_up()
        survivor = target.followers()[0]
        survivor.stop()
        shop.c.insert_one({"_id": "undone"})
        wait_until(lambda: target.client.shop.c.find_one("undone"))
        target.kill_all()
        survivor.start()
        force(survivor)
        shop.c.drop_index("n")
    assert finish.result().returncode == 1
    assert mirror.exit_code() == 1
    assert "was forced" in mirror.log()
    shop.c.insert_one({})
    if "copied again" in mirror.start().following().try_finish().stderr:
        mirror.finish()
    assert mirror.status()["phase"] == "finished"
    assert_equal(mirror)


@pytest.mark.parametrize("ending", ["passes", "fails", "is aborted"])
def test_a_pause_on_mongodb_leaves_the_block_of_one_that_passed_meanwhile(
    make_set, make_mirror, ending
):
    old, one = make_set(1, kind=MongoSet), make_set(1, name="one")
    for name in ("first", "second"):
        old.client[name].c.insert_one({})
    consent = ("--accept", "blocking-others")
    second = (
        make_mirror(old, make_set(1, name="two"), "--db", "second", *consent).start().following()
    )
    overlapping = []

    def before(command):
        if "listCollections" not in command or overlapping:
            return
        if old.client.config.user_writes_critical_sections.find_one():
            overlapping.append(second.try_finish())
            if ending != "passes":
                first.kill()
            if ending == "is aborted":
                make_mirror(old, one).command("abort")

    with watched_mirror(make_mirror, old, one, before, "--db", "first", *consent) as first:
        assert first.try_finish().returncode == (ending != "passes")
    assert overlapping[0].returncode == 0, overlapping[0].stderr
    for name in ("first", "second"):
        with refused(BLOCKED):
            old.client[name].c.insert_one({})


@pytest.mark.parametrize("ending", ["fails", "is aborted"])
def test_mongodb_reopens_after_a_pause_that_does_not_pass(make_set, make_mirror, ending):
    old, one = make_set(1, kind=MongoSet), make_set(1, name="one")
    for name in ("first", "second"):
        old.client[name].c.insert_one({})
    consent = ("--accept", "blocking-others")
    second = make_mirror(old, make_set(1, name="two"), "--db", "second", *consent)
    second.start().following()
    mode, paused = old.client.config.user_writes_critical_sections, []

    def before(command):
        if "listCollections" in command and not paused and mode.find_one():
            paused.append(True)
            first.kill()
            if ending == "is aborted":
                make_mirror(old, one).command("abort")

    with watched_mirror(make_mirror, old, one, before, "--db", "first", *consent) as first:
        assert first.try_finish().returncode == 1
    assert paused
    for name in ("first", "second"):
        old.client[name].c.insert_one({})
    second.finish()
    assert_equal(second, "second")
    with refused(BLOCKED):
        old.client.second.c.insert_one({})


def test_check_names_every_user_whom_mongodb_does_not_block(make_set, make_mirror, tmp_path):
    source = make_set(1, ["--keyFile", key_flags(tmp_path / "key")[1]], kind=MongoSet)
    target = make_set(1, name="new")
    source.new_client().admin.command("createUser", "ops", pwd="secret", roles=["root"])
    source.client_options |= SHELL | {"username": "ops", "password": "secret"}
    admin = source.client.admin
    bypass = {"resource": {"cluster": True}, "actions": ["bypassWriteBlockingMode"]}
    admin.command("createRole", "granted", privileges=[bypass], roles=[])
    admin.command("createRole", "inherited", privileges=[], roles=["restore"])
    for role in ("granted", "inherited", "readWriteAnyDatabase", "root", "__system"):
        admin.command("createUser", role.strip("_"), pwd="secret", roles=[role])
    uris = (source.uri.replace("://", "://ops:secret@"), target.uri)
    mirror = make_mirror(source, target, uris=uris)
    mirror.command("check", "--no-users", "--accept", "unblocked-users")
    output = fails(mirror, "check", "--no-users")
    assert ": admin.granted, admin.inherited, admin.root, admin.system\n" in output


def test_finish_waits_for_a_map_reduce_that_writes(make_set, make_mirror):
    """KB1596"""
    source, target = make_set(1, kind=MongoSet), make_set(1, name="new")
    shop = source.client.shop
    shop.c.insert_many({"_id": n} for n in range(600))
    mirror = make_mirror(source, target).start().following()
    steps = {
        "map": "function() { emit(this._id, 1); }",
        "reduce": "function(key, values) { return 1; }",
        "finalize": "function(key, value) { sleep(10); return 'x'.repeat(100000); }",
    }
    with ThreadPoolExecutor() as pool:
        work = pool.submit(shop.command, "mapReduce", "c", out={"merge": "totals"}, **steps)
        wait_until(shop.totals.find_one, "the first results")
        mirror.finish()
        work.result()
    assert target.client.shop.totals.count_documents({}) == 600


def test_other_users_connections_are_no_obstacle_where_logins_are_optional(
    make_set, make_mirror, tmp_path
):
    """KB1597"""
    flags = ["--keyFile", key_flags(tmp_path / "key")[1], "--transitionToAuth"]
    source, target = make_set(1, flags, kind=MongoSet), make_set(1, name="new")
    source.client.admin.command("createUser", "ops", pwd="secret", roles=["root"])
    uris = (source.uri.replace("://", "://ops:secret@"), target.uri)
    make_mirror(source, target, uris=uris).command("check")
