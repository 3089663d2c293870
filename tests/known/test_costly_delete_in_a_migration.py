"""Release 0.6.0 has stored a document whose index key is too costly to make."""

import pytest
from job_tools import Job
from known_bugs import known_bug
from limits.test_costly_entries import MARKS
from limits.test_old_costly_entries import ENGLISH, start_old, upgrade


@pytest.fixture
def started_over(make_set, release_0_6_0):
    """Whether a migration starts again when that document is deleted."""
    members = start_old(make_set, release_0_6_0)
    [member] = members.members
    shop = members.client.shop
    shop.c.create_index("name", collation=ENGLISH)
    shop.c.insert_one({"_id": 0, "name": MARKS[:6000], "firm": 1})
    shop.c.insert_many({"_id": n, "name": f"user {n}", "firm": 1} for n in range(1, 10_000))
    shop = upgrade(members, lambda member: member.stop()).client.shop
    reply = shop.command("migrate", "c", to=2, clusterBy="firm", docsPerSecond=20)
    job = Job(members, reply["jobId"])
    job.wait(member, lambda state: state.get("docsDone"), "the scan")
    shop.c.delete_one({"_id": 0})
    job.limit(0)
    job.await_end()
    return "starts again" in member.log()


@known_bug("KB1663", "the next copy is given up, since the document's entries are not made")
def test_deleting_it_keeps_the_work_of_a_migration(started_over):
    assert not started_over
