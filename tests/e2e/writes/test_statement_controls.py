"""A statement that runs as a job is paused, limited and resumed like a build."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import underway, wait_until
from statement_tools import ROWS, SMALL_ATOMIC, counts, load, running, slow_increment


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
