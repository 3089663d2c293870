"""Times steady traffic before, during and after a flood, and prints a line for each kind of flood.

It uses the database `bench` of a set that is already running.

writes  small writes from --sessions sessions, each of which tries again 10 ms after a refusal
huge    --connections connections, each sending requests of 16, 32 or 47 MB without a pause
slow    as many, each asking for a 15 MB document and reading 64 KiB of it a second
"""

import argparse
import asyncio
import json
import os
import resource
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bson
import pymongo
from large_requests import ROOT, generator

KINDS = ["writes", "huge", "slow"]
SET_UP_SECONDS = 5  # For the generators.
CALM_SECONDS = 8  # Before the flood, and again after it.
SETTLE_SECONDS = 3  # From the end of the flood until "after" begins.
SESSIONS_PER_LINK = 1024  # A member reads no more from one connection, and a thread has one.
Address = tuple[str, int]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("kinds", nargs="+", choices=KINDS)
    add("--uri", required=True)
    add("--documents", type=int, default=1_000_000, help="invoices of 1 KB, for each generator")
    add("--rate", type=int, default=10_000, help="steady requests a second, one in six a write")
    add("--seconds", type=int, default=15, help="of each flood")
    add("--sessions", type=int, default=32_768)
    add("--connections", type=int, default=2000)
    add("--underway", type=Path, default=ROOT / "build/underway", help="the generator")
    options = parser.parse_args()
    if options.seconds < 5:
        parser.error("--seconds must be at least 5")
    return options


def frame(body: dict[str, Any], updates: list[dict[str, Any]]) -> bytes:
    """An OP_MSG. Sockets stand in for a driver, which would encode it again for each connection."""
    sections = b"\0" + bson.encode(body | {"$db": "bench"})
    if updates:
        content = b"updates\0" + b"".join(map(bson.encode, updates))
        sections += b"\1" + struct.pack("<i", len(content) + 4) + content
    return struct.pack("<iiiiI", len(sections) + 20, 1, 0, 2013, 0) + sections


async def repeat(leader: Address, request: bytes, pause: float, tally: Counter[str]) -> None:
    loop = asyncio.get_running_loop()
    with socket.socket() as link:
        link.setblocking(False)
        # Else this one process spends the flood filling gigabytes of its kernel's buffers.
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
        await loop.sock_connect(link, leader)
        while True:
            await loop.sock_sendall(link, request)
            start = await loop.sock_recv(link, 1 << 16)
            left = int.from_bytes(start[:4], "little") - len(start)
            tally["refused" if b"SystemOverloadedError" in start else "served"] += 1
            await asyncio.sleep(pause)
            while left > 0 and (more := await loop.sock_recv(link, 1 << 16)):
                left -= len(more)
                await asyncio.sleep(pause)


async def flood_sockets(options: argparse.Namespace, kind: str, leader: Address) -> str:
    change = {"$set": {"bytes": os.urandom(15_800_000)}, "$inc": {"n": 1}}
    updates = [{"q": {"_id": i}, "u": change, "upsert": True} for i in range(2, 8)]
    requests = [frame({"update": "huge"}, u) for u in (updates[:1], updates[1:3], updates[3:])]
    if kind == "slow":
        requests = [frame({"find": "huge", "filter": {"_id": 1}}, [])]
    tally: Counter[str] = Counter()
    pause = 1 if kind == "slow" else 0
    links = (requests[i % len(requests)] for i in range(options.connections))
    tasks = [asyncio.create_task(repeat(leader, request, pause, tally)) for request in links]
    failed, _ = await asyncio.wait(tasks, timeout=options.seconds)
    return f"{tally['served']} served, {tally['refused']} refused, {len(failed)} connections lost"


def flood_writes(options: argparse.Namespace, start: int) -> str:
    flags = ["--collection=bench.flood", "--write-share=1", f"--sessions={options.sessions}"]
    flags += ["--multiplex=500", f"--threads={-(-options.sessions // SESSIONS_PER_LINK)}"]
    flags += ["--warm-up=0", "--after=0", f"--seconds={options.seconds}"]
    done = subprocess.run(generator(options, *flags, f"--start-at={start}"), capture_output=True)
    report = json.loads(done.stdout)
    writes = report["before"]["write"]
    counts = ", ".join(f"{report[name]} {name}" for name in ("retried", "failed", "wrong"))
    return f"{writes['perSecond']:.0f}/s served, {counts}"


def flood(options: argparse.Namespace, kind: str, leader: Address, start: int) -> str:
    if kind == "writes":
        return flood_writes(options, start)
    time.sleep(max(0, start - time.time()))
    return asyncio.run(flood_sockets(options, kind, leader))


def worst_p99(seconds: list[Any]) -> str:
    return "/".join(f"{max(s[way]['p99Ms'] for s in seconds):.0f}" for way in ("read", "write"))


def measure(options: argparse.Namespace, kind: str, client: pymongo.MongoClient[Any]) -> bool:
    start, ends = int(time.time()) + SET_UP_SECONDS, CALM_SECONDS + options.seconds
    # Enough sessions that it keeps to its rate while each request waits in a full queue.
    flags = [f"--rate={options.rate}", "--sessions=4096", f"--start-at={start}", "--after=0"]
    flags += ["--warm-up=0", f"--seconds={ends + SETTLE_SECONDS + CALM_SECONDS}"]
    command, mib = generator(options, *flags), []
    assert client.primary is not None
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as steady,
        ThreadPoolExecutor(1) as pool,
    ):
        flooding = pool.submit(flood, options, kind, client.primary, start + CALM_SECONDS)
        while not flooding.done():
            mib.append(client.admin.command("serverStatus")["mem"]["resident"])
            time.sleep(0.5)
        report = json.loads(steady.communicate()[0])
    # The generator connects after `start`. Its series is padded to count from then.
    late = report["startedAtMs"] // 1000 - start
    series = [None] * late + report["series"]
    periods = {
        "before": series[late + 1 : CALM_SECONDS - 1],
        "during": series[CALM_SECONDS + 3 : ends - 1],
        "after": series[ends + SETTLE_SECONDS : -1],
    }
    text = ", ".join(f"{name} {worst_p99(seconds)}" for name, seconds in periods.items())
    print(f"{kind}: {flooding.result()}; leader {mib[0]} to {max(mib)} MiB")
    print(f"  steady read/write p99 of the worst second: {text} ms; {report['retried']} retried")
    return bool(report["wrong"] == 0)


def main() -> bool:
    options = parse_arguments()
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    for collection in ("bench.invoices", "bench.flood"):
        load = generator(options, "--load-only", f"--collection={collection}")
        subprocess.run(load, check=True, stdout=subprocess.DEVNULL)
    client: pymongo.MongoClient[Any] = pymongo.MongoClient(options.uri)
    client.bench.huge.replace_one({"_id": 1}, {"bytes": os.urandom(15_000_000)}, upsert=True)
    return all(measure(options, kind, client) for kind in options.kinds)


if __name__ == "__main__":
    sys.exit(0 if main() else "an answer was wrong")
