"""Open bugs of dumps and full disks."""

import os

from harness import wait_until
from job_tools import Job
from known_bugs import known_bug
from pymongo import MongoClient
from replica_tools import await_note, preload


@known_bug("KB103", "a script that only lists indexes omits one that its member still builds")
def test_any_dump_tool_gets_a_committed_index_or_an_error(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    members.wait_until_caught_up()
    late = members.followers()[0]
    late.stop()
    built = db.command("createIndexes", "c", indexes=[{"key": {"a": 1}, "name": "a_1"}])
    Job(members, built["jobId"]).control("pause")
    late.start()
    members.wait_until_caught_up()
    with MongoClient(late.address, directConnection=True, appName="nightly-export") as tool:
        reply = tool.shop.command("listIndexes", "c", maxTimeMS=1000, check=False)
    assert not reply["ok"] or "a_1" in [index["name"] for index in reply["cursor"]["firstBatch"]]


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
