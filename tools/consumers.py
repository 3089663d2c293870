"""Measures what an archiver and change streams cost a set at a steady rate, and how far they trail.

Each run holds the rate alone, beside an archiver, beside one stream, beside many, and alone again.
It takes the options of peak.py, with the one step `hold`. One operation in four is a write.
A baseline only restores the archive.
"""

import argparse
import asyncio
import datetime
import json
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pymongo
from peak import parse_arguments
from peak_results import Figures, Summary
from peak_steps import WARM_UP_SECONDS, Steps
from pinned_sets import Layout, System, running

STREAMS = 1000
FIRMS = 9000
TIMED_FIRMS = list(range(500, 600))
WRITE_SHARE = 1 / 4
CONSUMER_CORES = 2
Hold = Callable[[], Future[Figures]]
Event = dict[str, datetime.datetime]


class WritingSteps(Steps):
    def command(self, step: str, audit: bool) -> list[str]:
        return [*super().command(step, audit), f"--write-share={WRITE_SHARE}"]


def restorable(binary: Path, archive: Path) -> dict[str, str]:
    status = subprocess.run([binary, "archive", "status", archive, "--json"], capture_output=True)
    return dict(json.loads(status.stdout))


def restore_seconds(binary: Path, archive: Path, at: str) -> float:
    target, began = archive.with_name("restored"), time.monotonic()
    command: list[str | Path] = [binary, "restore", archive, "--dir", target, "--at", at]
    subprocess.run(command, capture_output=True, check=True)
    seconds = time.monotonic() - began
    shutil.rmtree(target)
    return seconds


def beside_archiver(options: argparse.Namespace, uri: str, archive: Path, hold: Hold) -> Figures:
    command = [options.underway, "archive", "run", archive, "--uri", uri]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as archiver:
        try:
            while "latest" not in restorable(options.underway, archive) and archiver.poll() is None:
                time.sleep(0.2)
            traffic, trails = hold(), []
            while not traffic.done():
                latest = restorable(options.underway, archive)["latest"]
                trails.append(time.time() - datetime.datetime.fromisoformat(latest).timestamp())
                time.sleep(0.1)
        finally:
            archiver.terminate()
    if traffic.result()["a second"] < 0.98 * options.rate:
        sys.exit("the rate was not held, so the writes to replay cannot be counted")
    return traffic.result() | {"trail, s": statistics.median(trails), "longest, s": max(trails)}


def replay(options: argparse.Namespace, binary: Path, archive: Path) -> Figures:
    times = restorable(options.underway, archive)
    base, whole = (restore_seconds(binary, archive, times[at]) for at in ("earliest", "latest"))
    writes = options.rate * WRITE_SHARE * (WARM_UP_SECONDS + options.hold_seconds)
    return {"base, s": base, "replayed a second": writes / (whole - base)}


def time_one_stream(uri: str, core: int, seconds: float) -> Figures:
    """Delays begin at the stamp, so they include the commit."""
    os.sched_setaffinity(0, [core])
    time.sleep(WARM_UP_SECONDS + 2)
    only = [{"$match": {"fullDocument.firm": {"$in": TIMED_FIRMS}}}]
    delays, end = [], time.monotonic() + seconds - 2
    with pymongo.MongoClient[Event](uri, tz_aware=True).bench.invoices.watch(only) as stream:
        while time.monotonic() < end:
            if event := stream.try_next():
                delays.append(1000 * (time.time() - event["wallTime"].timestamp()))
    percentiles = statistics.quantiles(delays, n=100)
    return {"events": len(delays), "delay p50": percentiles[49], "delay p99": percentiles[98]}


async def beside_streams(uri: str, hold: Hold) -> Figures:
    """Each follows the new invoices of one small firm. They share a process, and wait for it."""
    client = pymongo.AsyncMongoClient[Event](uri, maxPoolSize=None, tz_aware=True)
    delays: list[float] = []

    async def follow(firm: int) -> None:
        only = [{"$match": {"fullDocument.firm": firm}}]
        async with await client.bench.invoices.watch(only, max_await_time_ms=10_000) as stream:
            opened.release()
            async for event in stream:
                delays.append(1000 * (time.time() - event["wallTime"].timestamp()))

    opened = asyncio.Semaphore(0)
    async with client, asyncio.TaskGroup() as group:
        tasks = [group.create_task(follow(firm)) for firm in range(FIRMS - STREAMS, FIRMS)]
        for _ in tasks:
            await opened.acquire()
        traffic = asyncio.wrap_future(hold())
        await asyncio.sleep(WARM_UP_SECONDS + 2)
        delays.clear()
        began, used = time.monotonic(), time.process_time()
        figures = await traffic
        cores = (time.process_time() - used) / (time.monotonic() - began)
        for task in tasks:
            task.cancel()
    shared_p99 = statistics.quantiles(delays, n=100)[98]
    return figures | {"shared events": len(delays), "shared p99": shared_p99, "their cores": cores}


def run_once(options: argparse.Namespace, summary: Summary) -> None:
    cores = sorted(os.sched_getaffinity(0))
    used = options.members * options.cores
    slices = [cores[i : i + options.cores] for i in range(0, used, options.cores)]
    layout = Layout(options.scratch, options.port, slices, options.cache_gb)
    consumers = cores[used : used + CONSUMER_CORES]
    steps = WritingSteps(options, layout, cores[used + CONSUMER_CORES :], options.out)
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        archive = Path(folder) / "archive"
        os.sched_setaffinity(0, consumers)
        with (
            running(System("underway", options.underway), layout, options.out) as members,
            ThreadPoolExecutor(1) as pool,
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as timer,
        ):

            def hold(number: int = 0) -> Future[Figures]:
                return pool.submit(steps.run_step, number, "hold", members)

            def timed_hold() -> Future[Figures]:
                seconds = options.hold_seconds
                delays = timer.submit(time_one_stream, layout.uri, consumers[-1], seconds)
                return pool.submit(lambda: steps.run_step(0, "hold", members) | delays.result())

            summary.add("underway", "alone", hold().result())
            summary.add("underway", "archiver", beside_archiver(options, layout.uri, archive, hold))
            summary.add("underway", "one stream", timed_hold().result())
            os.sched_setaffinity(0, consumers[:1])
            summary.add("underway", "streams", asyncio.run(beside_streams(layout.uri, timed_hold)))
            summary.add("underway", "alone", hold(len(options.steps)).result())
        os.sched_setaffinity(0, cores)
        summary.add("underway", "restore", replay(options, options.underway, archive))
        if options.baseline:
            summary.add("underway", "older restore", replay(options, options.baseline, archive))


if __name__ == "__main__":
    arguments, results = parse_arguments(), Summary()
    arguments.out.mkdir(parents=True, exist_ok=True)
    for _ in range(arguments.runs):
        run_once(arguments, results)
    print(f"\n{results}")
