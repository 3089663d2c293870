"""Every kind of job ends under a rate limit and in bounded space, beside far faster inserts."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import bson
import pytest
from harness import wait_until
from job_tools import BY_FIRM, BY_SERIAL, Invoices, files_of, invoice
from pymongo import ReplaceOne

DOCUMENTS, LIMIT = 300, 200
BATCH, BATCH_SECONDS = 100, 0.1
SPACE_FACTOR = 8  # Two copies, the runs and the buffer, with their keys and dead versions.


def stored_bytes(member):
    total = 0
    for file in files_of(member, (".sst", ".run", ".col")):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


@contextlib.contextmanager
def rising_inserts_and_a_hot_document(invoices):
    stop = threading.Event()
    hot = invoices.model[0]
    hot["pdf"] = os.urandom(100_000)

    def run():
        number, most_bytes = 10**6, 0
        while not stop.wait(BATCH_SECONDS):
            hot["preview"] = os.urandom(20_000)
            batch = [hot]
            for _ in range(BATCH):
                number += 1
                batch.append(invoice(number, invoices.rng) | {"serial": f"rising-{number}"})
            invoices.model |= {each["_id"]: each for each in batch}
            writes = [ReplaceOne({"_id": each["_id"]}, each, upsert=True) for each in batch]
            wait_until(partial(invoices.collection.bulk_write, writes), "a batch")
            most_bytes = max(most_bytes, *map(stored_bytes, invoices.set.members))
        return most_bytes

    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run)
        try:
            yield
        finally:
            stop.set()
    collection_bytes = sum(len(bson.encode(each)) for each in invoices.model.values())
    assert 0 < traffic.result() <= SPACE_FACTOR * collection_bytes


@pytest.mark.parametrize("index", [BY_FIRM, BY_SERIAL], ids=["plain", "unique"])
def test_a_build_ends(make_set, index):
    members = make_set(1)
    invoices = Invoices(members, count=DOCUMENTS)
    with rising_inserts_and_a_hot_document(invoices):
        invoices.build(index, rate=LIMIT).await_phase(members.leader(), "done")
    invoices.check(index)


def test_a_migration_ends(make_set):
    members = make_set(3)
    invoices = Invoices(members, count=DOCUMENTS)
    job = invoices.migrate(2, rate=1)
    with rising_inserts_and_a_hot_document(invoices):
        job.limit(LIMIT)
        for member in members.members:
            job.await_phase(member, "done")
    invoices.check()


def insert_a_burst(job, invoices):
    job.control("pause")
    invoices.collection.insert_many({"serial": f"rising-{n}", "firm": n} for n in range(30_000))
    job.limit(1000)
    job.control("resume")


def assert_stays_in(phase, job, member):
    """The burst takes 30 s under the limit. The documents of the start take under 2 s."""
    job.await_phase(member, phase)
    time.sleep(10)
    assert job.on(member)["phase"] == phase
    job.await_end()


@pytest.mark.timed
def test_a_running_verdict_keeps_to_its_limit_after_a_burst_of_inserts(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=1500)
    job = invoices.build(BY_SERIAL)
    job.await_phase(members.leader(), "verdict")
    job.limit(1)
    invoices.collection.insert_many({"serial": f"rising-{n}"} for n in range(30_000))
    time.sleep(6)  # A round reads one snapshot, and only the next one meets those keys.
    job.limit(1000)
    time.sleep(10)
    assert job.on(members.leader())["phase"] == "verdict"


@pytest.mark.timed
def test_a_verdict_keeps_to_its_limit_after_a_burst_of_inserts(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=DOCUMENTS)
    job = invoices.build(BY_SERIAL, rate=100)
    job.await_phase(members.leader(), "verdict")
    insert_a_burst(job, invoices)
    assert_stays_in("verdict", job, members.leader())


@pytest.mark.timed
def test_a_drain_keeps_to_its_limit_after_a_burst_of_inserts(make_set):
    members = make_set(1)
    invoices = Invoices(members, count=DOCUMENTS)
    job = invoices.build(BY_FIRM, rate=100)
    job.await_phase(members.leader(), "merge")
    insert_a_burst(job, invoices)
    assert_stays_in("drain", job, members.leader())
