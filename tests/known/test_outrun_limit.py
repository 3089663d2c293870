"""Writes keep outrunning a job's rate limit."""

import time

from job_tools import BY_FIRM, Invoices
from known_bugs import known_bug

LIMIT = 20


@known_bug("KB1310", "a job that its limit would never let end passes that limit")
def test_a_build_keeps_to_its_limit_beside_faster_inserts(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=200)
    began, documents = time.monotonic(), 200
    job = invoices.build(BY_FIRM, rate=LIMIT)
    while job.on(members.leader())["phase"] != "done" and time.monotonic() < began + 300:
        invoices.collection.insert_many({"firm": n} for n in range(200))
        documents += 200
        time.sleep(0.2)
    if job.on(members.leader())["phase"] == "done":
        assert documents <= 2 * LIMIT * (time.monotonic() - began)
