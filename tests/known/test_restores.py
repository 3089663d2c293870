"""Restores that do not give back what was saved."""

import datetime
import subprocess
import time

from harness import underway, wait_until
from known_bugs import known_bug
from replica_tools import shift_clock


@known_bug("KB1372", "release 0.5.2 expires the documents of a directory that was restored as held")
def test_the_older_release_refuses_or_keeps_a_hold(make_set, older, tmp_path):
    original, restored = make_set(1, start=False), make_set(1, start=False)
    [member] = restored.members
    original.members[0].binary = member.binary = older
    drafts = original.start().client.shop.drafts
    drafts.create_index("saved", expireAfterSeconds=3600)
    drafts.insert_one({"saved": datetime.datetime.now(datetime.UTC)})
    backup = [older, "backup", tmp_path / "backup", "--uri", original.uri]
    subprocess.run(backup, check=True, capture_output=True)
    underway("restore", tmp_path / "backup", "--dir", member.dir)

    shift_clock(member, 7200)
    member.start(wait=False)
    wait_until(lambda: not member.running or "serves set" in member.log(), "a start or a refusal")
    if not member.running:
        assert member.wait_for_exit() == 1
        return
    for _ in range(600):  # Many passes of expiry.
        assert restored.client.shop.drafts.count_documents({}) == 1
        time.sleep(0.1)


@known_bug("KB1378", "a dump does not carry format 1")
def test_the_options_that_a_dump_saves_carry_format_1(make_set):
    members = make_set(1)
    db = members.client.shop
    db.c.insert_one({"firm": 1})
    underway("migrate", "--all", "--to", 2, "--cluster-by", "firm", "--uri", members.uri)
    underway("migrate", "shop.c", "--to", 1, "--uri", members.uri)
    options = db.c.options()
    db.c.drop()
    db.command("create", "c", **options)
    assert db.command("collStats", "c")["storageFormat"] == 1
