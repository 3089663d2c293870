"""A restore gives back the format, and keeps its hold from a release that would ignore it."""

from harness import underway
from old_volumes import volume


def test_a_release_that_would_ignore_the_hold_refuses_the_directory(make_set, tmp_path):
    """KB1372"""
    restored = make_set(1, start=False)
    [member] = restored.members
    underway("restore", volume("backup with expiry", tmp_path), "--dir", member.dir)
    [marker] = member.dir.rglob("VERSION")
    assert int(marker.read_text().split()[1]) >= 7  # Release 0.5.2 opens none above 6.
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
