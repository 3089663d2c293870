"""Statements that are too large to be atomic, on members whose limit is small."""

import math
import time

SMALL_ATOMIC = ["--atomic-write-mb", "1"]
AS_JOB = {"comment": "runAsJob"}
ROWS = 6000
SAMPLE, MOST_STEPS, SECONDS = 20, 8000, 6


def load(collection):
    collection.insert_many({"_id": i, "n": 0, "pad": "x" * 1000} for i in range(ROWS))
    return collection


def slow_one(collection, seconds=SECONDS):
    """An expression for 1 that makes a statement last some seconds, in which a test can act. It
    is timed on the member, since a sanitizer can make it a hundred times slower."""

    def one(steps):
        numbers = {"$range": [0, {"$add": [steps, "$n"]}]}
        return {"$min": [1, {"$size": {"$map": {"input": numbers, "in": 0}}}]}

    def trial():
        began = time.monotonic()
        list(collection.aggregate([{"$limit": SAMPLE}, {"$project": {"one": one(MOST_STEPS)}}]))
        return time.monotonic() - began

    whole = min(trial() for _ in range(3)) * ROWS / SAMPLE
    return one(math.ceil(MOST_STEPS * min(1, seconds / whole)))


def slow_increment(collection, **options):
    one = slow_one(collection)
    update = {"q": {}, "u": [{"$set": {"n": {"$add": ["$n", one]}}}], "multi": True}
    database = collection.database
    return database.command("update", collection.name, updates=[update], **AS_JOB, **options)


def running(member, done_at_least=0):
    """The member's unfinished statement, if it has come that far."""
    for job in member.jobs():
        if job["kind"] in ("update", "delete") and job["docsDone"] >= done_at_least:
            return job
    return None


def counts(collection, field="n"):
    groups = collection.aggregate([{"$sortByCount": f"${field}"}])
    return {group["_id"]: group["count"] for group in groups}
