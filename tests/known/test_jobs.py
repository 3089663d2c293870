"""Open bugs of builds and migrations."""

import time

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


@known_bug("KB592", "a paused unique build that too few members hold delays every later one")
def test_a_paused_unique_build_holds_up_no_other(make_set):
    members = make_set(3)
    _, waiting = unique_build_behind_a_paused_one(members)
    wait_until(lambda: waiting.on(members.leader())["committed"], "the commit", timeout=5)
