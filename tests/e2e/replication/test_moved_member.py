"""A member's address runs on another machine, and returns to the first."""

import time
from pathlib import Path

from harness import wait_until


def test_an_old_directory_and_its_mark_cannot_outvote_a_write(make_set):
    replica_set = make_set(3)
    leader, (mover, absent) = replica_set.leader(), replica_set.followers()
    invoices = replica_set.client.shop.invoices
    invoices.insert_one({"_id": "before"})

    mover.kill()
    (mark,) = Path("/dev/shm").glob(f"underway-*-{mover.port}")
    first_mark, first_dir = mark.read_bytes(), mover.dir
    mover.dir = first_dir.with_name("spare")
    mover.start()
    mover.wait_until_serving()
    absent.kill()
    invoices.insert_one({"_id": "acknowledged"})

    leader.kill()
    mover.kill()
    mark.write_bytes(first_mark)
    mover.dir = first_dir
    mover.start()
    absent.start()
    time.sleep(2)  # Time for several elections, which neither may win.
    assert "leader" not in (mover.role(), absent.role())

    leader.start()
    mover.wait_until_serving()
    assert mover.client.shop.invoices.distinct("_id") == ["acknowledged", "before"]

    # Its new mark counts: after a crash it makes a majority with one other member.
    wait_until(lambda: mark.exists() and mark.read_bytes()[:16] != first_mark[:16])
    absent.wait_until_serving()
    leader.kill()
    mover.restart()
    invoices.insert_one({"_id": "after"})
