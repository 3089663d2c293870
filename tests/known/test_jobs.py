"""Open bugs of builds and migrations."""

import re
import time
from pathlib import Path

from harness import wait_until
from job_tools import BY_FIRM, Invoices, unique_build_behind_a_paused_one
from known_bugs import known_bug
from replica_tools import FaultyDisk


@known_bug("KB8", "a job's checkpoint waits for a flush of the whole store")
def test_a_working_job_has_a_recent_checkpoint_while_flushes_are_slow(make_set):
    members = make_set(1, start=False)
    [member] = members.members
    disk = FaultyDisk(member)
    members.start()
    job = Invoices(members, count=2000).build(BY_FIRM)
    job.hold(member, "scan", share=0.1)
    job.await_checkpoint(member)
    disk.fail("hang", "store/generation-1/0")  # Tables, and not the job's own files.
    try:
        job.limit(0)
        for _ in range(120):
            time.sleep(0.5)
            assert job.on(member).get("checkpointAgeSeconds", 0) <= 10
    finally:
        disk.heal()


@known_bug("KB76", "the first and last key of each table that a build makes stay in memory")
def test_indexes_over_long_stored_values_take_little_memory_at_a_start(make_set):
    members = make_set(1)
    shop = members.client.shop
    shop.c.insert_many({"v": letter * 15_000_000} for letter in "ab")
    shop.command("createIndexes", "c", indexes=[{"key": {"v": 1, f"k{i}": 1}} for i in range(6)])
    [member] = members.members
    member.stop()
    members.start()
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    # Writes may add 128 MiB of such keys. These alone are 172 MiB, and each is held several times.
    assert int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) >> 10 < 300


@known_bug("KB592", "a paused unique build that too few members hold delays every later one")
def test_a_paused_unique_build_holds_up_no_other(make_set):
    members = make_set(3)
    _, waiting = unique_build_behind_a_paused_one(members)
    wait_until(lambda: waiting.on(members.leader())["committed"], "the commit", timeout=5)
