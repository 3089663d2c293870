"""A member has little room left during its turn in place."""

import os
import shutil

from disks.test_large_writes_on_small_disks import await_measurement
from harness import wait_until
from job_tools import Invoices
from own_disk import own_disk
from pymongo import WriteConcern
from replica_tools import preload


def leave_free(member, megabytes):
    """It only ever takes space, and never lets go of what it has taken."""
    with (member.dir / "filler").open("ab") as filler:
        more = shutil.disk_usage(member.dir).free - (megabytes << 20)
        if more > 0:
            os.posix_fallocate(filler.fileno(), filler.tell(), more)


def test_it_still_acknowledges_writes(make_set):
    """KB1709"""
    members = make_set(3, flags=["--cache-mb", 64], start=False)
    tight = members.members[2]
    preload(tight, "held_runs")
    with own_disk(tight, 600):
        invoices = Invoices(members.start(), count=600)
        for n in invoices.model:
            invoices.collection.replace_one({"_id": n}, {"a": os.urandom(100_000)})
        members.wait_until_caught_up()
        for _ in range(2):  # It gives spare files back. Then a turn fits, but no second copy.
            leave_free(tight, 265)
            await_measurement(tight)
        invoices.migrate(2)
        wait_until(lambda: any(tight.dir.glob("store/*/released/*/*.sst")), "the release")
        leave_free(tight, 90)
        await_measurement(tight)
        other = members.client.shop.other.with_options(
            write_concern=WriteConcern(w=3, wtimeout=60_000)
        )
        for _ in range(10):
            other.replace_one({"_id": 0}, {"a": os.urandom(100_000)}, upsert=True)
