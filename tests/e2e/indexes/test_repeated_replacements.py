"""A replacement that is asked for again is joined until it has succeeded, and then rebuilt."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from job_tools import Job, make_leader
from pymongo import IndexModel
from replica_tools import FaultyDisk

REQUEST = {"createIndexes": "c", "indexes": [{"key": {"b": 1}, "name": "main"}], "replace": True}


def indexed_shop(members):
    shop = members.client.shop
    shop.c.insert_many({"a": i} for i in range(3000))
    shop.c.create_indexes([IndexModel("a", name="main")], commitQuorum="votingMembers")
    return shop


def replacements(members):
    return members.leader().jobs(all=True)[1:]


@pytest.mark.timed  # The job must be logged within maxTimeMS.
def test_a_replace_that_timed_out_is_joined_when_it_is_sent_again(make_set):
    members = make_set(1)
    shop = indexed_shop(members)
    assert (
        shop.command(dict(REQUEST), docsPerSecond=3000, maxTimeMS=1000, check=False)["code"] == 50
    )
    wait_until(lambda: any(job["committed"] for job in replacements(members)), "the commit")
    joined = shop.command(dict(REQUEST), wait=False)["jobId"]
    assert [job["id"] for job in replacements(members)] == [joined]
    for count in (2, 3):
        shop.command(dict(REQUEST))
        assert len(replacements(members)) == count


@pytest.mark.timed  # The job must be logged within maxTimeMS.
def test_a_replace_that_waits_for_its_quorum_is_joined_under_the_next_leader(make_set):
    members = make_set(3)
    shop = indexed_shop(members)
    successor, absent = members.followers()
    absent.stop()
    assert shop.command(dict(REQUEST), commitQuorum=3, maxTimeMS=1000, check=False)["code"] == 50
    wait_until(lambda: any(job["committed"] for job in replacements(members)), "the commit")
    make_leader(members, successor)
    assert successor.client.shop.command(dict(REQUEST), commitQuorum=3, wait=False)["ok"]
    assert len(replacements(members)) == 1


def test_a_rebuild_follows_one_that_an_earlier_leader_answered(make_set):
    members = make_set(3)
    shop = indexed_shop(members)
    job = Job(members, shop.command(dict(REQUEST), docsPerSecond=1, wait=False)["jobId"])
    successor = members.followers()[0]
    make_leader(members, successor)
    job.await_end()
    assert successor.client.shop.command(dict(REQUEST))["jobId"] != job.id


@pytest.mark.timed  # The job must be logged within maxTimeMS.
def test_a_replace_that_timed_out_is_joined_once_under_the_next_leaders(make_set):
    members = make_set(3)
    shop = indexed_shop(members)
    assert shop.command(dict(REQUEST), docsPerSecond=1, maxTimeMS=1000, check=False)["code"] == 50
    [job] = wait_until(lambda: replacements(members), "the build")
    Job(members, job["id"]).await_end()
    members.leader().kill()
    assert members.leader().client.shop.command(dict(REQUEST))["jobId"] == job["id"]
    members.start().wait_until_caught_up()
    successor = members.followers()[0]
    make_leader(members, successor)
    assert successor.client.shop.command(dict(REQUEST))["jobId"] != job["id"]


def test_a_rebuild_follows_one_that_a_late_leader_answered_after_it_had_handed_over(make_set):
    members = make_set(3, start=False)
    disks = {member: FaultyDisk(member) for member in members.members}
    indexed_shop(members.start())
    late, successor = members.leader(), members.followers()[0]
    disks[late].fail("hang", "store/generation-1/files")
    with ThreadPoolExecutor(1) as pool:
        try:
            first = pool.submit(late.client.shop.command, dict(REQUEST), docsPerSecond=3000)
            wait_until(lambda: any(job["committed"] for job in replacements(members)), "the commit")
            make_leader(members, successor)
            answered = first.result()["jobId"]
        finally:
            disks[late].heal()
    assert successor.client.shop.command(dict(REQUEST))["jobId"] != answered
