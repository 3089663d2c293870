"""A thin volume runs out for a moment, which the kernel reports only once."""

import random

from harness import BINARY, underway, wait_until
from replica_tools import FaultyDisk


def test_a_table_whose_writeback_failed_is_never_used(make_set):
    members = make_set(1, flags=["--cache-mb", 1024], start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    scans = [{"_id": n, "b": random.Random(n).randbytes(50_000)} for n in range(200)]
    members.start().client.shop.scans.insert_many(scans)
    disk.fail("thin", "store")
    member.process.terminate()  # It flushes as it stops.
    member.wait_for_exit()
    assert not disk.rule.exists(), "no writeback failed"

    members.start()
    assert list(member.client.shop.scans.find(sort=["_id"])) == scans
    assert member.client.shop.command("validate", "scans")["valid"]


def test_verifying_repairs_a_hole_that_release_0_6_0_left(make_set, release_0_6_0):
    members = make_set(3, flags=["--cache-mb", 1024], start=False)
    holed = members.members[0]
    disk = FaultyDisk(holed)
    for member in members.members:
        member.binary = release_0_6_0
    scans = [{"_id": n, "b": random.Random(n).randbytes(50_000)} for n in range(200)]
    members.start().client.shop.scans.insert_many(scans)
    members.wait_until_caught_up()
    disk.fail("thin", "store")
    for member in members.members:
        member.stop()
        member.binary = BINARY
    members.start()
    assert not disk.rule.exists(), "no writeback failed"

    verify = ["index", "verify", "--uri", members.uri]
    wait_until(lambda: underway(*verify, check=False).returncode == 0, "the repair")
    assert "the store is damaged" in holed.log()
    assert list(holed.client.shop.scans.find(sort=["_id"])) == scans
