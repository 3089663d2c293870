"""A build does not begin on a disk that is too small for it."""

import os
import time

from job_tools import Job
from replica_tools import preload


def test_a_lone_job_that_has_begun_does_not_wait_for_space(make_set):
    members = make_set(1)
    [member] = members.members
    shop = members.client.shop
    # The median document has no long key.
    shop.c.insert_many({"v" if i % 10 == 5 else "pad": os.urandom(5000)} for i in range(4000))
    member.stop()
    used = sum(path.stat().st_size for path in member.dir.rglob("*"))
    preload(member, "small_disk")
    # Jobs pause below 192 MiB and the store's size. That leaves about 48 MiB for 114 MiB of keys.
    member.env |= {"DISK_DIR": str(member.dir), "DISK_BYTES": str(used + ((212 + 48) << 20))}
    members.start()
    indexes = [{"key": {"v": 1, f"k{i}": 1}} for i in range(60)]
    reply = member.client.shop.command(
        "createIndexes", "c", indexes=indexes, docsPerSecond=500, wait=False
    )
    job = Job(members, reply["jobId"])

    def waits(state):
        return "waiting for disk space" in state.get("note", "")

    job.wait(member, lambda state: waits(state) or state["phase"] == "done", "an end or a wait")
    time.sleep(3)
    state = job.on(member)
    assert not (waits(state) and state["percent"] > 0), "at {percent}%: {note}".format(**state)
