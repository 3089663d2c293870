"""Known issues of disks that are nearly full."""

import os

from harness import wait_until
from known_bugs import known_bug
from replica_tools import FaultyDisk, await_note


@known_bug("KB181", "deleting large documents frees no space, so writes stay refused")
def test_deleting_documents_frees_a_full_disk(make_set):
    members = make_set(1, start=False)
    (member,) = members.members
    disk = FaultyDisk(member)
    members.start().client.shop.scans.insert_many({"scan": os.urandom(10_000)} for _ in range(300))
    member.stop()
    members.start()

    def table_bytes():
        return member.client.admin.command("serverStatus")["storageEngine"]["tableBytes"]

    before = table_bytes()
    disk.fail("tiny", "")
    await_note(member, "nearly full")
    members.client.shop.scans.delete_many({})
    wait_until(lambda: table_bytes() < before / 2, f"{before} bytes to be freed", timeout=5)
