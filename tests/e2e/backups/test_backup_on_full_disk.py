"""A backup must not take the last of its source's disk."""

import os

from harness import underway, wait_until
from replica_tools import FaultyDisk, await_log, await_note

NO_SUCH_KEY = 4


def test_a_backup_is_given_up_once_it_keeps_deleted_data_on_a_full_disk(make_set, tmp_path):
    members = make_set(1, start=False)
    (member,) = members.members
    disk = FaultyDisk(member)
    scans = members.start().client.shop.scans
    scans.insert_many({"scan": os.urandom(100_000)} for _ in range(120))
    admin = member.client.admin
    checkpoint = admin.command("openCheckpoint")["id"]
    disk.fail("tiny", "")
    await_note(member, "nearly full")

    def read():
        return admin.command("readCheckpoint", checkpoint, file=0, offset=0, check=False)

    scans.delete_many({})
    wait_until(lambda: read().get("code") == NO_SUCH_KEY, "the checkpoint to go", interval=0.2)
    await_log(member, "a backup is given up")
    wait_until(lambda: not os.listdir(member.dir / "outgoing"), "its files to go")
    wait_until(lambda: admin.command("serverStatus")["storageEngine"]["tableBytes"] < 1 << 20)
    underway("backup", tmp_path / "saved", "--uri", members.uri)
