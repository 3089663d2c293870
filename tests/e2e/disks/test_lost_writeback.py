"""A thin volume runs out for a moment, which the kernel reports only once."""

import random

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
