"""Open bugs of full disks."""

import os

from harness import wait_until
from known_bugs import known_bug
from replica_tools import await_note, preload


@known_bug("KB262", "deletes free nothing while the disk has no room to rewrite one table")
def test_deletes_free_a_table_that_is_larger_than_the_free_space(make_set):
    members = make_set(1, flags=["--cache-mb", 1024])
    [member] = members.members
    members.client.shop.scans.insert_many({"_id": i, "b": os.urandom(100_000)} for i in range(400))
    member.stop()
    store = member.dir / "store"
    stored = sum(file.stat().st_size for file in store.rglob("*.sst"))
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(store), "DISK_BYTES": str(stored + (12 << 20))}
    members.start()
    await_note(member, "nearly full")
    member.client.shop.scans.delete_many({"_id": {"$in": list(range(0, 400, 2))}})

    def table_bytes():
        return member.client.admin.command("serverStatus")["storageEngine"]["tableBytes"]

    wait_until(lambda: table_bytes() < stored * 3 / 4, "space to be freed", timeout=8)
