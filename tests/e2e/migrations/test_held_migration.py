"""A migration's switch must not make a build do its work twice, nor a write a migration."""

import time

import pytest
from disks.test_large_writes_on_small_disks import assert_refused, await_measurement
from job_tools import BY_FIRM, Invoices, Job
from replica_tools import preload


def build_before_a_switch(make_set, free_mib):
    """Jobs pause below 192 MiB free, and are discarded below 64."""
    members = make_set(1)
    [member] = members.members
    invoices = Invoices(members, count=3000)
    migration = invoices.migrate(2)
    migration.await_phase(member, "verify")
    migration.control("pause")
    build = invoices.build(BY_FIRM, rate=1)
    build.wait(member, lambda job: job["docsDone"] > 0, "the build to begin")
    member.stop()
    store = member.dir / "store"
    used = sum(path.stat().st_size for path in store.rglob("*"))
    preload(member, "small_disk")
    member.env |= {"DISK_DIR": str(store), "DISK_BYTES": str(used + (free_mib << 20))}
    members.start()
    migration.limit(0)
    migration.control("resume")
    return member, invoices, migration, build


@pytest.mark.parametrize("free_mib", [85, 166])
def test_a_build_that_waits_for_space_holds_up_a_migration(make_set, free_mib):
    member, invoices, migration, build = build_before_a_switch(make_set, free_mib)
    held = f"held behind job {build.id}"
    migration.wait(member, lambda job: job.get("note") == held, held)
    for _ in range(50):
        time.sleep(0.1)
        assert invoices.format_on(member) == 1, build.on(member)


def test_a_build_that_holds_up_a_switch_ends_below_the_line_for_jobs(make_set):
    member, _, migration, build = build_before_a_switch(make_set, 166)
    build.limit(0)
    build.await_end()
    assert member.log().count(f"job {build.id} begins") == 1
    assert migration.on(member)["phase"] != "aborted"


def test_a_write_whose_entries_fit_only_one_copy_is_refused(make_set, tmp_path):
    members = make_set(1, start=False)
    [member] = members.members
    preload(member, "small_disk")
    disk = tmp_path / "disk"
    disk.mkdir()
    member.env |= {"DISK_DIR": str(disk), "DISK_BYTES": str(1000 << 20)}
    shop = members.start().client.shop
    shop.c.create_index(["ref", "tags"])
    shop.c.insert_many({"_id": n, "firm": n % 9} for n in range(3000))
    job = Job(
        members, shop.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=2)["jobId"]
    )
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    with (disk / "filler").open("wb") as filler:
        filler.truncate(870 << 20)  # It is sparse.
    await_measurement(member)

    def widen(count):  # Each document's entries then take 100 KB.
        change = {"$set": {"ref": "r" * 1000, "tags": list(range(100))}}
        return shop.c.update_many({"_id": {"$lt": count}}, change).modified_count

    assert_refused(lambda: widen(600))
    assert widen(50) == 50
    await_measurement(member)
    assert "is discarded" not in member.log()
