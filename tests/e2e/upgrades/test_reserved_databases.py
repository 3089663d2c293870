"""Collections that an earlier release made in `config` and `local`."""

import pytest
from harness import BINARY, underway, wait_until
from refusals import refused


@pytest.fixture
def members(make_set, older):
    members = make_set(1, start=False)
    [member] = members.members
    member.binary = older
    members.start()
    members.client.config.settings.insert_one({"_id": 1})
    member.stop()
    member.binary = BINARY
    return members.start()


def test_a_restore_can_make_the_collection_that_it_dropped(members):
    """KB1373"""
    for drop in ({"drop": "settings"}, {"dropDatabase": 1}):
        members.new_client().config.command(drop)
        members.members[0].stop()
        config = members.start().new_client().config
        config.settings.insert_one({"_id": 2})
        assert list(config.settings.find()) == [{"_id": 2}]
    with refused(73, "reserved"):
        config.other.insert_one({})


def test_a_mirror_does_not_leave_them_out_in_silence(members, make_set):
    """KB725"""
    ends = ["--from", members.uri, "--to", make_set(1, name="new").uri]
    result = underway("mirror", "check", *ends, check=False)
    assert result.returncode == 1 and "config.settings" in result.stdout
    wait_until(
        lambda: members.new_client().admin.command(
            "renameCollection", "config.settings", to="shop.c"
        )
    )
    underway("mirror", "check", *ends)
