"""Times `underway mirror` beside `mongodump | mongorestore`, then follows and finishes under load.

The source is one member, of MongoDB or Underway. Each copy goes into a fresh Underway set.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import bson
import pymongo
from bson.raw_bson import RawBSONDocument
from compare import ROOT, installed, installed_mongod, numbers
from pinned_sets import Layout, System, pinned, running
from pymongo.errors import OperationFailure
from thread_times import ThreadTimes

BLOCKED = 371
TOOL_CORES = 2
BATCH = 100  # Writes in one request, so that the source spends its cores on the writes themselves.
Client = pymongo.MongoClient[dict[str, Any]]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--source", choices=["mongodb", "underway"], default="mongodb", help="its kind")
    add("--documents", type=int, default=2_000_000, help="invoices of 1 KB")
    add("--members", type=int, default=5, help="of the target")
    add("--cores", type=int, default=4, help="for each of them; the source gets the rest")
    add("--cache-gb", type=float, default=8, help="for each member")
    add("--rates", type=numbers, default="20000,60000", help="writes/s; it finishes at the last")
    add("--seconds", type=float, default=15, help="at each rate")
    add("--writer-cores", type=int, default=2, help="each runs four writers")
    add("--no-dump", action="store_true", help="time only the mirror")
    add("--underway", type=Path, default=ROOT / "build/underway", help="the binary")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the members' data")
    add("--port", type=int, default=27217, help="the source's; the target's follow")
    return parser.parse_args()


@contextlib.contextmanager
def started(command: list[str], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def write(uri: str, core: int, rate: float, documents: int) -> None:
    """Half inserts and half updates, mostly of recent invoices, until a block refuses them."""
    os.sched_setaffinity(0, [core])
    bench = Client(uri).bench
    template = bson.encode({**bench.invoices.find().next(), "_id": bson.Int64(0)})
    ids = itertools.count(os.getpid() << 40)
    due = time.monotonic()
    while True:
        fresh = [
            RawBSONDocument(template[:9] + next(ids).to_bytes(8, "little") + template[17:])
            for _ in range(BATCH)
        ]
        change = {"$set": {"status": "paid"}, "$inc": {"touched": 1}}
        picks = (int(documents * (1 - random.random() ** 3)) for _ in range(BATCH))
        updates = [{"q": {"_id": pick}, "u": change} for pick in picks]
        bench.command("insert", "invoices", documents=fresh, writeConcern={"w": 1})
        reply = bench.command("update", "invoices", updates=updates, writeConcern={"w": 1})
        if "writeErrors" in reply:
            return
        due = max(due + 2 * BATCH / rate, time.monotonic() - 0.2)
        time.sleep(max(0, due - time.monotonic()))


@contextlib.contextmanager
def writing(uri: str, cores: list[int], rate: int, documents: int) -> Iterator[None]:
    spawn = multiprocessing.get_context("spawn").Process
    shares = [(uri, core, rate / len(cores) / 4, documents) for core in 4 * cores]
    writers = [spawn(target=write, args=share, daemon=True) for share in shares]
    for writer in writers:
        writer.start()
    time.sleep(2)
    yield
    for writer in writers:
        writer.kill()


def dump_and_restore(source: str, target: str, cores: list[int], flags: list[str]) -> float:
    tools = installed("mongo-tools", "100.13", "mongodump").parent
    dump = [str(tools / "mongodump"), "--quiet", "--archive", "--db=bench", f"--uri={source}"]
    restore = [str(tools / "mongorestore"), "--quiet", "--archive", f"--uri={target}"]
    began = time.monotonic()
    with started(pinned(cores, dump), stdout=subprocess.PIPE) as dumping:
        subprocess.run(pinned(cores, restore + flags), stdin=dumping.stdout, check=True)
    return time.monotonic() - began


class Mirror:
    def __init__(self, binary: Path, source: str, target: str) -> None:
        self.prefix = [str(binary), "mirror"]
        self.source, self.target = source, target

    def command(self, name: str) -> list[str]:
        return [*self.prefix, name, "--from", self.source, "--to", self.target]

    def status(self) -> dict[str, Any]:
        time.sleep(0.05)
        command = [*self.prefix, "status", "--json", "--to", self.target]
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout))

    def follow(self, seconds: float) -> str:
        def written() -> int:
            counters = source.admin.command("serverStatus")["opcounters"]
            return int(counters["insert"] + counters["update"])

        with Client(self.source) as source:
            samples, before, began = [self.status()], written(), time.monotonic()
            while (spent := time.monotonic() - began) < seconds:
                samples.append(self.status())
            offered = (written() - before) / spent
        followed = (samples[-1]["changes"] - samples[0]["changes"]) / spent
        lags = [sample["lagSeconds"] for sample in samples]
        return (
            f"followed {followed:.0f} of {offered:.0f} writes/s, "
            f"{statistics.median(lags):.1f} s behind and at most {max(lags):.1f} s"
        )

    def finish(self) -> str:
        """The pause is from a client's last write in the source to its first in the target."""

        def takes_a_write(client: Client) -> bool:
            try:
                client.bench.probe.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True)
            except OperationFailure as error:
                if error.code != BLOCKED:
                    raise
                return False
            finally:
                time.sleep(0.002)
                if finish.poll():
                    raise RuntimeError("the finish failed")
            return True

        began = last = time.monotonic()
        command = started(self.command("finish"), stdout=subprocess.DEVNULL)
        with Client(self.source) as source, Client(self.target) as target, command as finish:
            while takes_a_write(source):
                last = time.monotonic()
            while not takes_a_write(target):
                pass
            pause = time.monotonic() - last
            finish.wait()
        return f"finished in {time.monotonic() - began:.1f} s, with a pause of {pause:.2f} s"


def main() -> None:
    options = parse_arguments()
    free = iter(sorted(os.sched_getaffinity(0)))
    sizes = [options.writer_cores, TOOL_CORES, *[options.cores] * options.members]
    writer_cores, tool_cores, *member_cores = ([next(free) for _ in range(n)] for n in sizes)
    source = Layout(options.scratch, options.port, [list(free)], options.cache_gb)
    target = Layout(options.scratch, options.port + 1, member_cores, options.cache_gb)
    underway = System("target", options.underway)
    is_mongodb = options.source == "mongodb"
    old = System("source", installed_mongod() if is_mongodb else options.underway, is_mongodb)
    with tempfile.TemporaryDirectory() as logs, running(old, source, Path(logs)) as (origin,):
        load = [options.underway, "bench", "--uri", source.uri, "--load-only", "--documents"]
        subprocess.run([*load, str(options.documents)], check=True, capture_output=True)
        megabytes = Client(source.uri).bench.command("collStats", "invoices")["size"] / 1e6

        def report(name: str, seconds: float) -> None:
            print(f"{name}: {seconds:.1f} s with the index, {megabytes / seconds:.0f} MB/s")

        for flags in [] if options.no_dump else [[], ["--numInsertionWorkersPerCollection=8"]]:
            with running(underway, target, Path(logs)):
                seconds = dump_and_restore(source.uri, target.uri, tool_cores, flags)
            report(" ".join(["mongodump | mongorestore", *flags]), seconds)

        mirror = Mirror(options.underway, source.uri, target.uri)
        run = pinned(tool_cores, mirror.command("run"))
        with (
            running(underway, target, Path(logs)) as members,
            started(run, stdout=subprocess.DEVNULL) as copier,
        ):
            processes = [copier, origin.process, *(member.process for member in members)]
            before = [ThreadTimes.read(process.pid) for process in processes]
            began = time.monotonic()
            while mirror.status().get("phase") != "following":
                pass
            report("mirror", time.monotonic() - began)
            used = [ThreadTimes.read(p.pid) - t for p, t in zip(processes, before, strict=True)]
            print("cores of the mirror, source and members:", *(f"{t.cores():.1f}" for t in used))
            print(f"busiest member: {max(used[2:], key=ThreadTimes.cores)}")
            for rate in options.rates:
                with writing(source.uri, writer_cores, rate, options.documents):
                    print(mirror.follow(options.seconds))
                    if rate == options.rates[-1]:
                        print(mirror.finish())
                while mirror.status()["lagSeconds"] > 0.5:
                    pass


if __name__ == "__main__":
    main()
