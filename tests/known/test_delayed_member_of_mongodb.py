"""What a finish cannot see on a MongoDB member whose users are out of date."""

from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest
from harness import wait_until
from known_bugs import known_bug, outcome
from locked_set import key_flags
from mongodb import WITH_FAIL_POINTS, MongoSet, fail_point
from pymongo import MongoClient, ReadPreference


@pytest.fixture
def move(make_set, make_mirror, tmp_path):
    """The delayed member knows `app`, and does not know the mirror's login."""
    flags = ["--keyFile", key_flags(tmp_path / "key")[1], *WITH_FAIL_POINTS]
    old, new = make_set(3, flags, kind=MongoSet), make_set(1, name="new")
    everywhere, roles = {"writeConcern": {"w": 3}}, ["readWriteAnyDatabase"]
    old.new_client().admin.command("createUser", "ops", pwd="x", roles=["root"], **everywhere)
    old.client_options |= {"username": "ops", "password": "x"}
    admin, delayed = old.client.admin, old.followers()[0]
    admin.command("createUser", "app", pwd="x", roles=roles, **everywhere)
    for name in ("c", "report"):
        old.client.shop.command("insert", name, documents=[{"_id": name}], **everywhere)
    config = admin.command("replSetGetConfig")["config"]
    config["members"][delayed.index] |= {"priority": 0, "hidden": True, "secondaryDelaySecs": 3600}
    config["version"] += 1
    wait_until(lambda: admin.command("replSetReconfig", config))
    wait_until(lambda: delayed.client.admin.command("hello").get("hidden"))
    admin.command("createUser", "mover", pwd="x", roles=["root"])
    uris = (f"mongodb://mover:x@{old.leader().address}/?replicaSet={old.name}", new.uri)
    mirror = make_mirror(old, new, "--accept", "unblocked-users,unchecked-members", uris=uris)
    with MongoClient(f"mongodb://app:x@{delayed.address}/?directConnection=true") as app:

        def merge():
            request = {"aggregate": "c", "pipeline": [{"$merge": "report"}], "cursor": {}}
            nearest = ReadPreference.NEAREST
            return outcome(lambda: app.shop.command(request, read_preference=nearest)["ok"])

        yield SimpleNamespace(mirror=mirror.start().following(), delayed=delayed, merge=merge)


@known_bug("KB1720", "the mirror cannot log in to ask a delayed member")
def test_finish_waits_for_a_merge_on_a_member_that_does_not_know_its_login(move):
    with (
        ThreadPoolExecutor(2) as pool,
        fail_point(move.delayed, "hangWhileBuildingDocumentSourceMergeBatch") as reach,
    ):
        pool.submit(move.merge)
        reach()
        finish = pool.submit(move.mirror.finish)
        ended = wait([finish], timeout=60).done
    finish.result()
    assert not ended
