"""Open bugs of copies, dumps and full disks."""

from harness import wait_until
from job_tools import Job
from known_bugs import known_bug
from pymongo import MongoClient
from replica_tools import (
    SHORT_RETENTION,
    FaultyDisk,
    await_log,
    log_bytes,
    write_padding,
)


@known_bug("KB103", "a dump tool of another name omits an index that its member still builds")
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


@known_bug("KB122", "a log is not trimmed while a commit waits for space on its disk")
def test_a_full_log_is_trimmed_once_nobody_needs_it(make_set):
    members = make_set(3, flags=SHORT_RETENTION, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    members.start()
    leader = members.leader()
    full, late = members.followers()
    disks[late].fail("full", "log")
    write_padding(members, 24)
    held = log_bytes(full)
    disks[full].fail("full", "log")
    try:
        leader.client.shop.command("insert", "c", documents=[{}], maxTimeMS=300, check=False)
        await_log(full, "No space left")
        disks[late].heal()
        wait_until(lambda: log_bytes(leader) < held, "the leader to trim")
        wait_until(lambda: log_bytes(full) < held, "the full log to be trimmed", timeout=5)
    finally:
        disks[full].heal()
