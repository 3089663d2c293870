"""Apply claims the room of an entry that has to wait, and no longer."""

from disks.test_large_writes_on_small_disks import await_measurement
from job_tools import Job, make_leader
from replica_tools import preload


def test_the_claim_ends_though_the_entry_has_shrunk(make_set, tmp_path):
    members = make_set(3, start=False)
    leader, _, tight = members.members
    disk = tmp_path / "disk"
    disk.mkdir()
    preload(tight, "small_disk")
    tight.env |= {"DISK_DIR": str(disk), "DISK_BYTES": str(1000 << 20)}

    def leave_free(mib):
        with (disk / "filler").open("wb") as filler:
            filler.truncate((1000 - mib) << 20)  # It is sparse.
        await_measurement(tight)

    make_leader(members.start(), leader)
    shop = members.client.shop
    shop.c.insert_many({"_id": -n} for n in range(1, 3000))
    indexes = [{"key": {"ref": 1, "tags": 1}}]
    reply = shop.command("createIndexes", "c", indexes=indexes, wait=False, docsPerSecond=2)
    job = Job(members, reply["jobId"])
    job.wait(tight, lambda state: state.get("docsDone"), "the scan")
    leave_free(80)
    # 120 MB of entries, and none once the member has discarded its build.
    wide = [{"_id": n, "ref": str(n) * 6000, "tags": list(range(10_000))} for n in range(2)]
    with members.client.start_session() as session:
        session.with_transaction(lambda s: shop.c.insert_many(wide, session=s))
    members.wait_until_caught_up()
    assert "is discarded" in tight.log()
    shop.c.delete_many({"_id": {"$gte": 0}})
    leave_free(290)
    job.limit(0)
    job.wait(tight, lambda state: state["phase"] == "done", "its build to end")
