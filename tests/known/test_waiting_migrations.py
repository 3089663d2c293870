"""Migrations that wait for longer than they need to."""

import os

from harness import wait_until
from job_tools import Job
from known_bugs import known_bug
from own_disk import table_bytes
from replica_tools import preload


@known_bug("KB1462", "what a migration has yet to copy hides as much dead data")
def test_a_delete_frees_space_for_a_migration_that_has_begun(make_set, tmp_path):
    members = make_set(1, start=False)
    [member] = members.members
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(tmp_path), "DISK_BYTES": str(2000 << 20)}
    shop = members.start().client.shop
    shop.command("create", "scans", storageFormat=2, clusterBy="firm")
    shop.scans.insert_many({"firm": n % 9, "b": os.urandom(100_000)} for n in range(400))
    shop.big.insert_many({"firm": n % 9, "b": "x" * 100_000} for n in range(800))
    member.stop()
    members.start()
    shop = member.client.shop
    reply = shop.command("migrate", "big", to=2, clusterBy="firm", docsPerSecond=2)
    job = Job(members, reply["jobId"])
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    with (tmp_path / "filler").open("wb") as filler:
        filler.truncate((2000 - 185) << 20)  # It is sparse. Writes go on with the rest, but no job.
    job.wait(member, lambda state: "space" in state.get("note", ""), "the wait for space")
    shop.scans.delete_many({"firm": {"$gte": 0}})
    wait_until(lambda: table_bytes(member) < 20 << 20, "the space of the scans", timeout=15)
