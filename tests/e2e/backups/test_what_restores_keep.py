"""A restore gives back the format, and keeps its hold from a release that would ignore it."""

import datetime
import subprocess

from harness import BINARY, underway


def test_a_release_that_would_ignore_the_hold_refuses_the_directory(make_set, older, tmp_path):
    """KB1372"""
    original, restored = make_set(1, start=False), make_set(1, start=False)
    [member] = restored.members
    original.members[0].binary = member.binary = older
    drafts = original.start().client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=3600)
    drafts.insert_one({"saved": datetime.datetime.now(datetime.UTC)})
    backup = [older, "backup", tmp_path / "backup", "--uri", original.uri]
    subprocess.run(backup, check=True, capture_output=True)
    underway("restore", tmp_path / "backup", "--dir", member.dir)

    member.start(wait=False)
    assert member.wait_for_exit() == 1 and "use a newer release" in member.log()
    member.binary = BINARY
    client = restored.start().client
    assert client.shop.drafts.count_documents({}) == 1
    assert client.admin.command("listJobs")["expiryHeld"] == ["shop.drafts"]


def test_the_options_that_a_dump_saves_carry_format_1(make_set):
    """KB1378"""
    members = make_set(1)
    db = members.client.shop
    db.c.insert_one({"firm": 1})
    underway("migrate", "--all", "--to", 2, "--cluster-by", "firm", "--uri", members.uri)
    underway("migrate", "shop.c", "--to", 1, "--uri", members.uri)
    options = db.c.options()
    db.c.drop()
    db.command("create", "c", **options)
    assert db.command("collStats", "c")["storageFormat"] == 1
