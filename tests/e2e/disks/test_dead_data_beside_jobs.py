"""Dead data gives way to a job, and is freed while one runs."""

import os

import pytest
from disks.test_large_writes_on_small_disks import await_measurement
from harness import wait_until
from job_tools import Job
from own_disk import table_bytes
from replica_tools import preload

DISK_MIB = 2000


@pytest.fixture
def building(make_set, tmp_path):
    """A lone member that builds slowly, and has 150 MB of scans in tables."""
    members = make_set(1, start=False)
    [member] = members.members
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(tmp_path), "DISK_BYTES": str(DISK_MIB << 20)}
    shop = members.start().client.shop
    shop.scans.insert_many({"_id": n, "pdf": os.urandom(1_000_000)} for n in range(150))
    shop.rows.insert_many({"n": n} for n in range(2000))
    member.stop()
    members.start()
    reply = member.client.shop.command(
        "createIndexes", "rows", indexes=[{"key": {"n": 1}}], wait=False, docsPerSecond=2
    )
    job = Job(members, reply["jobId"])
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    return member, job


def leave_free(tmp_path, mib):
    filler = tmp_path / "filler"
    used = sum(f.stat().st_size for f in tmp_path.rglob("*") if f != filler and f.is_file())
    with filler.open("wb") as file:
        file.truncate(((DISK_MIB - mib) << 20) - used)  # It is sparse.


def test_old_versions_are_freed_beside_a_build_on_a_disk_with_room(building):
    member, job = building
    member.client.shop.scans.update_many({}, {"$unset": {"pdf": 1}})
    wait_until(lambda: table_bytes(member) < 40 << 20, "the space of the scans")
    assert job.on(member)["phase"] != "done"


def test_an_idle_snapshot_ends_before_a_build_is_discarded(building, tmp_path):
    member, job = building
    scans = member.client.shop.scans
    with member.client.start_session(snapshot=True) as session:
        scans.find_one(session=session)
    job.control("pause")
    scans.update_many({}, {"$unset": {"pdf": 1}})
    leave_free(tmp_path, 150)
    await_measurement(member)
    await_measurement(member)
    leave_free(tmp_path, 0)
    wait_until(lambda: table_bytes(member) < 40 << 20, "the space of the scans")
    assert "is discarded" not in member.log()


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


@pytest.mark.parametrize(
    "disk_mib, patience", [pytest.param(600, 20, marks=pytest.mark.timed), (4000, 120)]
)
def test_old_versions_are_freed_beside_a_migration(make_set, tmp_path, disk_mib, patience):
    members = make_set(1, start=False)
    [member] = members.members
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(tmp_path), "DISK_BYTES": str(disk_mib << 20)}
    shop = members.start().client.shop
    shop.scans.insert_many({"_id": n, "pdf": os.urandom(1_000_000)} for n in range(150))
    shop.rows.insert_many({"firm": n} for n in range(2000))
    member.stop()
    members.start()
    shop = member.client.shop
    reply = shop.command("migrate", "rows", to=2, clusterBy="firm", docsPerSecond=2)
    Job(members, reply["jobId"]).wait(member, lambda state: state.get("docsDone"), "the scan")
    shop.scans.update_many({}, {"$unset": {"pdf": 1}})
    wait_until(lambda: table_bytes(member) < 40 << 20, "the space of the scans", timeout=patience)
