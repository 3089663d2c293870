"""Catches a $merge that runs as a job in the middle of its writes."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import wait_until
from statement_tools import AS_JOB

ROWS = 1500
SLOW = {"$sum": {"$range": [0, {"$add": [2_000_000, "$n"]}]}}


def load(db):
    db.c.insert_many({"_id": n, "n": 1, "pad": "x" * 200} for n in range(ROWS))


def merges(db, **options):
    jobs = db.client.admin.command("listJobs", **options)["jobs"]
    return [job for job in jobs if job["kind"] == "merge" and job["ns"].startswith(f"{db.name}.")]


def control(db, job, action, **options):
    db.client.admin.command("controlJob", job["id"], action=action, **options)


def await_end(db):
    wait_until(lambda: not merges(db), "the job's end")
    return merges(db, all=True)[-1]


@contextmanager
def midway(db, pipeline):
    """Holds a job at a few results a second, once it has begun to write. The limit is set while it
    waits behind a run that would take minutes."""
    with ThreadPoolExecutor(2) as pool:
        pool.submit(db.c.aggregate, [{"$match": {"$expr": SLOW}}, {"$merge": "t"}], **AS_JOB)
        [endless] = wait_until(lambda: merges(db), "the first job")
        call = pool.submit(db.command, "aggregate", "c", pipeline=pipeline, cursor={}, **AS_JOB)
        [job] = wait_until(lambda: merges(db)[1:], "the second job")
        control(db, job, "limit", docsPerSecond=5)
        control(db, endless, "abort")
        wait_until(lambda: merges(db)[0]["docsDone"] > 1, "the first writes")
        yield job, call
