"""What a salvage or a restore only reads may be on a read-only mount."""

import contextlib
import json
import shutil

import pymongo
import pytest
from harness import underway, wait_until
from own_disk import read_only
from pymongo.errors import PyMongoError
from recovery.test_salvage import contents, restore, salvage


def test_a_salvage_reads_logs_on_read_only_mounts(make_set, tmp_path):
    """KB1762"""
    members = make_set(3)
    for number in range(20):
        members.client.shop.notes.insert_one({"_id": number})
    expected = contents(members.client)
    members.wait_until_caught_up()
    for member in members.members:
        member.kill()
    with contextlib.ExitStack() as mounts:
        for member in members.members:
            mounts.enter_context(read_only(member.dir))
        saved = json.loads(salvage(members.members, tmp_path / "saved").stdout)
    assert saved["lost"] == []
    assert contents(restore(make_set, tmp_path / "saved")) == expected


@pytest.mark.timed
def test_a_backup_with_the_end_of_a_log_is_restored_from_a_read_only_mount(make_set, tmp_path):
    """KB1763"""
    members = make_set(2)
    members.client.shop.notes.insert_one({"_id": "kept"})
    survivor, (follower,) = members.leader(), members.followers()
    backup = tmp_path / "saved"
    follower.kill()
    with pytest.raises(PyMongoError), pymongo.timeout(5):
        survivor.client.shop.other.insert_one({})

    def backs_up():
        shutil.rmtree(backup, ignore_errors=True)
        flags = ["--from", survivor.address, "--uri", members.uri]
        return underway("backup", backup, *flags, check=False).returncode == 0

    wait_until(backs_up, "a backup")
    assert any((backup / "store" / "log-tail").iterdir())
    with read_only(backup):
        assert restore(make_set, backup).shop.notes.distinct("_id") == ["kept"]
