"""Collections that an earlier release made in `config` and `local`."""

import pytest
from harness import underway
from old_volumes import direct_uri, old_member
from refusals import refused


@pytest.fixture
def member(make_set, tmp_path):
    return old_member(make_set, "reserved", tmp_path).set.start().members[0]


def test_a_restore_can_make_the_collection_that_it_dropped(member):
    """KB1373"""
    for drop in ({"drop": "settings"}, {"dropDatabase": 1}):
        member.client.config.command(drop)
        member.stop()
        member.set.start()
        config = member.client.config
        config.settings.insert_one({"_id": 2})
        assert list(config.settings.find()) == [{"_id": 2}]
    with refused(73, "reserved"):
        config.other.insert_one({})


def test_a_mirror_does_not_leave_them_out_in_silence(member, make_set):
    """KB725"""
    ends = ["--from", direct_uri(member), "--to", make_set(1, name="new").uri]
    result = underway("mirror", "check", *ends, check=False)
    assert result.returncode == 1 and "config.settings" in result.stdout
    for name in ("settings", "settings2"):
        member.client.admin.command("renameCollection", f"config.{name}", to=f"shop.{name}")
    underway("mirror", "check", *ends)
