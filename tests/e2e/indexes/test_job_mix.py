"""Jobs that are started, steered and dropped across one another, under writes of odd values."""

import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from bson import Decimal128, Int64, MaxKey, MinKey
from harness import wait_until
from pymongo.errors import DuplicateKeyError, OperationFailure

WRITERS = 4
DOCUMENTS = 6000
STEPS = int(os.environ.get("JOB_MIX_STEPS", "60"))
SEED = int(os.environ.get("JOB_MIX_SEED", "1"))

FIRMS = [7, 7.0, Int64(7), Decimal128("7.00"), 8, None, "", "x" * 2000, [], [7, 8], {"a": 7}]
FIRMS += [{"a": [7]}, [{"a": 8}], MinKey(), MaxKey(), float("nan"), "a\0b"]
INDEXES = [
    {"name": "serial", "key": {"serial": 1}, "unique": True},
    {"name": "paid", "key": {"serial": -1}, "unique": True, "partialFilterExpression": {"n": 1}},
    {"name": "firm", "key": {"firm": -1, "n": 1}},
    {"name": "inner", "key": {"firm.a": 1}, "sparse": True},
    {"name": "tags", "key": {"tags": 1, "n": 1}},
]
FORMATS = [{"to": 1}] + [{"to": 2, "clusterBy": path} for path in ("firm", "firm.a", "n", "_id")]
# A job that has ended, an index that is gone, or a migration to another format that still runs.
REFUSALS = {4, 20, 27, 117}


def document(number, serial, rng):
    fields = {"_id": number, "serial": serial, "n": rng.randrange(3)}
    fields["tags"] = rng.sample(range(20), rng.randrange(3))
    return fields | ({"firm": rng.choice(FIRMS)} if rng.random() < 0.9 else {})


def write(collection, writer, model, stop):
    """Each writer has its own documents. Serials are borrowed, so duplicates come and go."""
    rng = random.Random(SEED * 100 + writer)
    borrower = None
    while not stop.is_set():
        number = borrower or rng.randrange(writer, DOCUMENTS + 200, WRITERS)
        serial = number if borrower or rng.random() < 0.998 else rng.randrange(DOCUMENTS)
        if rng.random() < 0.2:
            collection.delete_one({"_id": number})
            model.pop(number, None)
        else:
            with suppress(DuplicateKeyError):
                fields = document(number, serial, rng)
                collection.replace_one({"_id": number}, fields, upsert=True)
                model[number] = fields
        borrower = number if model.get(number, {}).get("serial", number) != number else None


def steer(db, jobs, rng):
    rate = rng.choice([0, 8000, 30_000])
    name = rng.choice(INDEXES)["name"]
    kind = rng.choice(["build", "build", "migrate", "drop", "hide", "control", "control"])
    if kind == "build":
        indexes = rng.sample(INDEXES, rng.randrange(1, 4))
        reply = db.command("createIndexes", "c", indexes=indexes, wait=False, docsPerSecond=rate)
    elif kind == "migrate":
        reply = db.command("migrate", "c", docsPerSecond=rate, **rng.choice(FORMATS))
    elif kind == "drop":
        reply = db.command("dropIndexes", "c", index=name)
    elif kind == "hide":
        reply = db.command("collMod", "c", index={"name": name, "hidden": rng.random() < 0.5})
    else:
        action = rng.choice(["pause", "resume", "abort"])
        reply = db.client.admin.command("controlJob", rng.choice(jobs[-2:]), action=action)
    jobs.append(reply.get("jobId", jobs[-1]))


def check(member, position):
    db = member.client.mix
    result = db.command("validate", "c", atPosition=position)
    assert result["valid"], result

    def find(selector, **options):
        reply = db.command(
            "find", "c", filter=selector, batchSize=2 * DOCUMENTS, atPosition=position, **options
        )
        return sorted(reply["cursor"]["firstBatch"], key=lambda found: found["_id"])

    for selector in ({"firm": 7}, {"firm": None}, {"firm": {"$gt": "w"}}, {"firm.a": {"$lt": 8}}):
        # Under $nor, no index or cluster key can narrow the scan.
        assert repr(find(selector)) == repr(find({"$nor": [{"$nor": [selector]}]}))
    for index in db.command("listIndexes", "c", atPosition=position)["cursor"]["firstBatch"]:
        if index.get("unique"):
            serials = Counter(d["serial"] for d in find(index.get("partialFilterExpression", {})))
            assert max(serials.values()) == 1


def test_crossing_jobs_end_and_leave_every_copy_exact(make_set):
    members = make_set(3)
    db = members.client.mix
    rng = random.Random(SEED)
    model = {number: document(number, number, rng) for number in range(DOCUMENTS)}
    db.c.insert_many(model.values())

    def check_all():
        position = db.command("pinSnapshot")["position"]
        for member in members.members:
            check(member, position)

    stop, jobs = threading.Event(), [0]
    with ThreadPoolExecutor(WRITERS) as pool:
        writers = [pool.submit(write, db.c, writer, model, stop) for writer in range(WRITERS)]
        try:
            for step in range(STEPS):
                try:
                    steer(db, jobs, rng)
                except OperationFailure as refusal:
                    assert refusal.code in REFUSALS, refusal
                time.sleep(rng.random() / 4)
                if step % 15 == 14:
                    check_all()
            for job in members.leader().jobs(all=True):
                if job["phase"] != "aborted":
                    with suppress(OperationFailure):
                        db.client.admin.command("controlJob", job["id"], action="resume")
            wait_until(lambda: not any(member.jobs() for member in members.members), "the jobs")
        finally:
            stop.set()
        for writer in writers:
            writer.result()
    check_all()
    assert repr(list(db.c.find().sort("_id"))) == repr([model[n] for n in sorted(model)])


def test_running_migrations_leave_room_for_a_build(make_set):
    db = make_set(1).client.shop
    for i in range(33):
        db[f"c{i}"].insert_many({"a": n} for n in range(3000 if i == 32 else 300))
    for i in range(32):
        db.command("migrate", f"c{i}", to=2, clusterBy="a", docsPerSecond=1)
    reply = db.command(
        "createIndexes", "c32", indexes=[{"key": {"a": 1}}], maxTimeMS=60_000, check=False
    )
    assert reply["ok"], reply
