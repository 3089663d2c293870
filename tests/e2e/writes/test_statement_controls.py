"""A statement that runs as a job is paused, limited and resumed like a build."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT, underway, wait_until
from statement_tools import AS_JOB, ROWS, SMALL_ATOMIC, counts, load, running, slow_increment


def test_a_pause_and_a_limit_outlast_the_leader(make_set):
    members = make_set(3, SMALL_ATOMIC)
    rows, leader = load(members.client.shop.c), members.leader()

    def control(action, *rate):
        underway("jobs", action, job, *rate, "--uri", members.uri)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(slow_increment, rows)
        job = wait_until(lambda: running(leader, 1), "the statement to begin")["id"]
        members.client.admin.command("controlJob", job, action="pause")
        at_pause = counts(rows)
        control("limit", 50)
        leader.kill()
    wait_until(lambda: running(members.leader())["resumes"], "the next leader to take it up")
    listed = running(members.leader())
    assert (listed["paused"], listed["docsPerSecond"]) == (True, 50)
    time.sleep(0.5)
    assert counts(rows) == at_pause

    began = time.monotonic()
    control("resume")
    wait_until(lambda: counts(rows)[1] >= at_pause[1] + 50, "the statement to go on")
    assert counts(rows)[1] - at_pause[1] <= 50 * (time.monotonic() - began) + 10

    control("limit", 0)
    wait_until(lambda: not running(members.leader()), "the statement to end")
    assert counts(rows) == {1: ROWS}


def test_a_job_stays_with_its_collection_through_a_rename(make_set):
    members = make_set(1, SMALL_ATOMIC)
    client, leader = members.client, members.leader()
    shop = client.shop
    load(shop.c)

    def mark(name, **options):
        update = {"q": {}, "u": {"$set": {"n": 1}}, "multi": True}
        return shop.command("update", name, updates=[update], **AS_JOB, **options)["nModified"]

    def open_requests():
        return client.admin.command("listJobs", all=True)["openRequests"]

    with ThreadPoolExecutor(3) as pool:
        first = pool.submit(mark, "c", docsPerSecond=1)
        job = wait_until(lambda: running(leader), "the statement to begin")
        try:
            assert job["docsPerSecond"] == 1
            client.admin.command("controlJob", job["id"], action="pause")
            shop.c.rename("renamed")
            assert running(leader)["ns"] == "shop.renamed"
            repeat = pool.submit(mark, "renamed")
            load(shop.c)
            assert pool.submit(mark, "c").result(TIMEOUT) == ROWS
            wait_until(lambda: len(open_requests()) == 2, "the repeat to wait")
        finally:
            client.admin.command("controlJob", job["id"], action="resume", docsPerSecond=0)
        assert (first.result(), repeat.result()) == (ROWS, 0)
