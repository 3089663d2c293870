"""An open bug of a member that another one copies."""

import os

from harness import wait_until
from known_bugs import known_bug
from replica_tools import SHORT_RETENTION, FaultyDisk, await_log, await_note, outrun_retention

FREE_BYTES = 16 << 20  # Of a "tiny" disk.


@known_bug("KB309", "a nearly full member keeps the replaced tables that a copy has yet to fetch")
def test_a_copy_keeps_no_more_deleted_data_than_its_donor_has_room(make_set):
    members = make_set(3, [*SHORT_RETENTION, "--copy-rate-mb", 1], start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    scans = members.start().client.shop.scans
    scans.insert_many({"scan": os.urandom(100_000)} for _ in range(400))
    outrun_retention(members)
    copier = members.followers()[0]
    copier.kill()
    copier.wipe()
    copier.start()
    await_log(copier, "copying the store")
    copier.pause()  # It stands for a copy that takes long.
    donor = wait_until(
        lambda: next((each for each in disks if any(each.dir.glob("outgoing/*.held"))), None)
    )
    disks[donor].fail("tiny", "")
    await_note(donor, "nearly full")
    wait_until(lambda: scans.delete_many({}), "the delete")

    def table_bytes():
        return donor.client.admin.command("serverStatus")["storageEngine"]["tableBytes"]

    def kept_bytes():
        tables = [table.stat() for table in (donor.dir / "outgoing").rglob("*.sst")]
        return sum(table.st_size for table in tables if table.st_nlink == 1)

    wait_until(lambda: table_bytes() < FREE_BYTES / 2, "the tables to be replaced")
    wait_until(lambda: kept_bytes() < FREE_BYTES, "the replaced tables to go", timeout=3)
