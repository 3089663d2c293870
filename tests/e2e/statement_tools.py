"""Statements that are too large to be atomic, on members whose limit is small."""

SMALL_ATOMIC = ["--atomic-write-mb", "1"]
ROWS = 6000


def load(collection):
    collection.insert_many({"_id": i, "n": 0, "pad": "x" * 1000} for i in range(ROWS))
    return collection


def slow_increment(collection, **options):
    """Takes a second or so, in which a test can act."""
    one = {
        "$min": [
            1,
            {"$size": {"$map": {"input": {"$range": [0, {"$add": [8000, "$n"]}]}, "in": 0}}},
        ]
    }
    update = {"q": {}, "u": [{"$set": {"n": {"$add": ["$n", one]}}}], "multi": True}
    return collection.database.command("update", collection.name, updates=[update], **options)


def running(member, done_at_least=0):
    """The member's unfinished statement, if it has come that far."""
    for job in member.jobs():
        if job["kind"] in ("update", "delete") and job["docsDone"] >= done_at_least:
            return job
    return None


def counts(collection, field="n"):
    groups = collection.aggregate([{"$sortByCount": f"${field}"}])
    return {group["_id"]: group["count"] for group in groups}
