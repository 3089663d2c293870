"""Open bugs of builds and migrations."""

import time

from harness import wait_until
from job_tools import BY_FIRM, Invoices
from known_bugs import known_bug
from replica_tools import FaultyDisk, reconfigure, status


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
        time.sleep(13)
        listed = job.on(member)
    finally:
        disk.heal()
    assert listed.get("checkpointAgeSeconds", 0) <= 10


@known_bug("KB112", "new members vote before they have a unique index")
def test_a_set_that_grows_keeps_a_unique_index_on_a_majority(make_set):
    members = make_set(3)
    db = members.client.shop
    db.c.insert_many({"a": i} for i in range(3000))
    late = members.followers()[0]
    late.stop()
    index = {"key": {"a": 1}, "unique": True}
    job = db.command("createIndexes", "c", indexes=[index])["jobId"]
    members.client.admin.command("controlJob", job, action="pause")
    late.start()
    joiner = members.add_member()
    joiner.start()
    wait_until(lambda: reconfigure(members.leader(), members.members), "the change of membership")
    members.wait_until_caught_up()
    voters = {each["name"] for each in status(members.leader())["members"] if each["voter"]}
    holders = [m for m in members.members if m.address in voters and not m.jobs()]
    assert 2 * len(holders) > len(voters)
