"""A member's copy must not take the last of its donor's disk, and must still end."""

import contextlib
import os

import pytest
from harness import wait_until
from replica_tools import SHORT_RETENTION, FaultyDisk, await_log, await_note, outrun_retention

FREE_BYTES = 16 << 20  # Of a "tiny" disk.


@pytest.mark.parametrize("only_donor_is_full", [True, False])
@pytest.mark.timed
def test_a_copy_keeps_no_more_deleted_data_than_its_donor_has_room(make_set, only_donor_is_full):
    members = make_set(3, [*SHORT_RETENTION, "--copy-rate-mb", 1], start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    shop = members.start().client.shop
    shop.notes.insert_one({"_id": "kept"})
    for _ in range(20):
        shop.scans.insert_many({"scan": os.urandom(100_000)} for _ in range(20))
        members.wait_until_caught_up()  # The logs are short, and no other member may need a copy.
    outrun_retention(members)
    members.wait_until_caught_up()
    copier = members.followers()[0]
    copier.kill()
    copier.wipe()
    copier.start()
    await_log(copier, "copying the store of 127")
    copier.pause()  # It stands for a copy that takes long.
    [donor] = (each for each in disks if any(each.dir.glob("outgoing/*.held")))
    full = [donor] if only_donor_is_full else [each for each in disks if each is not copier]
    for member in full:
        disks[member].fail("tiny", "")
        await_note(member, "nearly full")
    wait_until(lambda: shop.scans.delete_many({}), "the delete")

    def table_bytes(member):
        return member.client.admin.command("serverStatus")["storageEngine"]["tableBytes"]

    def kept_bytes():
        with contextlib.suppress(FileNotFoundError):  # They are being removed.
            tables = [table.stat() for table in (donor.dir / "outgoing").rglob("*.sst")]
            return sum(table.st_size for table in tables if table.st_nlink == 1)
        return FREE_BYTES

    wait_until(lambda: max(map(table_bytes, full)) < FREE_BYTES / 2, "the tables to be replaced")
    wait_until(lambda: kept_bytes() < FREE_BYTES, "the replaced tables to go", timeout=3)
    wait_until(lambda: not os.listdir(donor.dir / "outgoing"), "the copy's files to go")
    await_log(donor, f"the copy to {copier.address} is given up")

    copier.resume()
    members.wait_until_healthy()
    assert wait_until(copier.client.shop.notes.find_one) == {"_id": "kept"}
