"""Past its capacity a member refuses, retryably and without effect, and then recovers."""

import asyncio
import contextlib
import itertools
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT, wait_until
from pymongo import AsyncMongoClient
from pymongo.errors import OperationFailure
from raw_wire import MORE_TO_COME, Raw, ask, message, sequence_section
from replica_tools import FaultyDisk

OVERLOADED = {"SystemOverloadedError", "RetryableError"}
COLD = 40_000  # Several times the member's cache.


@pytest.fixture(autouse=True)
def many_files():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@pytest.fixture
def cold_member(make_set):
    """A member, and its disk, whose collection test.cold is only there."""
    members = make_set(1, ["--cache-mb", 16], start=False)
    member = members.members[0]
    disk = FaultyDisk(member)
    members.start()
    documents = ({"_id": i, "n": 0, "pad": os.urandom(1000)} for i in range(COLD))
    member.client.test.cold.insert_many(documents)
    member.stop()
    members.start()
    return member, disk


async def served(request):
    try:
        await request
    except OperationFailure as error:
        assert error.code == 262 and OVERLOADED <= set(error.details["errorLabels"]), error
        return False
    return True


async def flood(member, disk, send):
    """Adds requests while the disk hangs, until one is refused. Says of each if it was served."""
    options = {"directConnection": True, "maxPoolSize": None, "maxConnecting": 50}
    async with AsyncMongoClient(member.address, **options) as client:
        tasks = []
        await client.admin.command("ping")
        disk.fail("slow", "store")
        try:
            async with asyncio.timeout(3 * TIMEOUT):
                while not any(task.done() and not task.result() for task in tasks):
                    for _ in range(20 if len(tasks) < 1500 else 0):
                        tasks.append(
                            asyncio.create_task(served(send(client.test.cold, len(tasks))))
                        )
                    await asyncio.sleep(0.02)
                    await client.admin.command("ping")
        finally:
            disk.heal()
        outcomes = await asyncio.gather(*tasks)
        later = (served(send(client.test.cold, len(outcomes) + i)) for i in range(100))
        assert all(await asyncio.gather(*later)), "it has not recovered"
        return outcomes + [True] * 100


def test_writes_beyond_what_the_disk_can_take_are_refused_and_have_no_effect(cold_member):
    def increment(cold, number):
        return cold.update_one({"_id": number}, {"$inc": {"n": 1}})

    outcomes = asyncio.run(flood(*cold_member, increment))
    stored = cold_member[0].client.test.cold.find({"_id": {"$lt": len(outcomes)}}).sort("_id")
    assert [document["n"] for document in stored] == outcomes
    assert sum(outcomes) >= 1024, "it refused a queue that it promises to keep"


def test_reads_beyond_what_the_disk_can_take_are_refused(cold_member):
    outcomes = asyncio.run(flood(*cold_member, lambda cold, number: cold.find_one({"_id": number})))
    assert sum(outcomes) >= 128


def test_huge_requests_past_the_budget_wait_unread_and_then_are_answered(make_set):
    member = make_set(1, ["--buffer-mb", 16]).leader()
    huge = message({"ping": 1, "$db": "test"}, sequence_section("a", [{"a": "x" * 15_000_000}] * 3))

    def bytes_read():
        return ask(member, {"serverStatus": 1})["network"]["bytesIn"]

    def send(_):
        with Raw(member) as connection:
            return connection.ask(huge)

    with ThreadPoolExecutor(40) as pool:
        with Raw(member) as holder:
            holder.send(huge[:-1])
            began = time.monotonic()
            replies = pool.map(send, range(40))
            wait_until(lambda: bytes_read() > 10 * len(huge))
            time.sleep(1)
            # A burst, and 64 MB a second after it.
            assert bytes_read() < 3 * len(huge) + 64e6 * (8 + time.monotonic() - began)
        replies = list(replies)
    assert all(replies) and any("errorLabels" in reply for reply in replies)


def test_requests_that_have_waited_long_for_the_only_core_are_refused(make_set):
    member = make_set(1, ["--threads", 1]).leader()
    member.client.test.c.insert_many({"n": i} for i in range(200))
    anywhere = {"$readPreference": {"mode": "nearest"}, "$db": "test"}
    scan = {"count": "c", "query": {"n": {"$lt": 0}}} | anywhere
    unheard = message({"insert": "unheard", "documents": [{}], "$db": "test"}, flags=MORE_TO_COME)
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(Raw(member)) for _ in range(1500)]
        writers = [stack.enter_context(Raw(member)) for _ in range(20)]
        for connection in readers + writers:
            assert connection.command({"ping": 1})["ok"]
        # The queue is made longer until this machine needs over a second for it.
        for rounds in itertools.count(1):
            depth = 8 * 2**rounds
            assert depth <= 256, "nothing was refused"
            member.pause()
            for reader in readers:
                reader.send(message(scan) * depth)
            for writer in writers:
                writer.send(unheard)
            member.resume()
            replies = [reader.receive() for reader in readers for _ in range(depth)]
            if refusals := [reply for reply in replies if not reply["ok"]]:
                break
        assert all(OVERLOADED <= set(reply["errorLabels"]) for reply in refusals)
        assert all(reader.ask(message(scan))["ok"] for reader in readers), "it has not recovered"
        for writer in writers:
            assert writer.command({"ping": 1})["ok"]
    assert ask(member, {"count": "unheard"})["n"] == rounds * len(writers)
