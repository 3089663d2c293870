"""Measures, from outside the process, what an index build costs for each document.

Each binary serves one member, on the same cores and the same data, and they build in turn. The
processor time and the bytes read and written are the whole process's, from /proc. Every index is
then checked with `validate`. With --updates, what the same time costs with no build is taken off.
"""

import argparse
import contextlib
import dataclasses
import multiprocessing
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import odd_shapes
import pymongo
import shapes
from compare_tables import markdown, number
from pinned_sets import Layout, System, running
from shapes import Document, Index

ROOT = Path(__file__).resolve().parents[1]
INVOICE_INDEX = Index("invoices", {"firm": 1, "status": 1, "due": 1})
UNIQUE_INDEX = Index("invoices", INVOICE_INDEX.key | {"number": 1}, {"unique": True})
LOAD_BATCH = 5000
IDLE_CORES = 0.05
MOST_SETTLING_SECONDS = 600
CONTROL_SECONDS = 5


@dataclasses.dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    moved_bytes: float

    def less(self, other: "Cost", times: float = 1) -> "Cost":
        pairs = zip(dataclasses.astuple(self), dataclasses.astuple(other), strict=True)
        return Cost(*(own - times * others for own, others in pairs))


def process_pool() -> ProcessPoolExecutor:
    """Not forked, since a client's threads may be running."""
    return ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn"))


def insert_shape(uri: str, shape: str, numbers: range) -> None:
    make = (shapes.SHAPES | odd_shapes.SHAPES)[shape]
    with pymongo.MongoClient[Document](uri) as client:
        client.bench[shape].insert_many(make(random.Random(n), n) for n in numbers)


@dataclasses.dataclass
class Server:
    system: System
    uri: str
    pid: int
    client: pymongo.MongoClient[Document]
    document_bytes: int = 1000

    def spent(self) -> Cost:
        process_clock = (~self.pid << 3) | 2  # As clock_getcpuclockid makes it.
        counts = re.findall(r"^[rw]char: (\d+)", Path(f"/proc/{self.pid}/io").read_text(), re.M)
        return Cost(time.monotonic(), time.clock_gettime(process_clock), sum(map(int, counts)))

    def spends_in(self, seconds: float) -> Cost:
        before = self.spent()
        time.sleep(seconds)
        return self.spent().less(before)

    def settle(self) -> None:
        """Waits for flushes and compactions to end."""
        deadline = time.monotonic() + MOST_SETTLING_SECONDS
        while self.spends_in(0.5).cpu_seconds > 0.5 * IDLE_CORES and time.monotonic() < deadline:
            pass

    def generator(self, documents: int, *flags: str) -> list[str]:
        command = [str(self.system.binary), "bench", "--reuse", f"--uri={self.uri}"]
        command.append(f"--document-bytes={self.document_bytes}")
        return [*command, f"--documents={documents}", *flags]

    def load(self, collection: str, documents: int, storage_format: int = 1) -> None:
        if self.client.bench[collection].estimated_document_count() >= documents:
            return
        if collection == INVOICE_INDEX.collection:
            command = self.generator(documents, "--load-only", f"--format={storage_format}")
            subprocess.run(command, check=True, stdout=sys.stderr)
            return
        self.client.bench.drop_collection(collection)
        numbers = range(documents)
        with process_pool() as pool:
            batches = (numbers[first : first + LOAD_BATCH] for first in numbers[::LOAD_BATCH])
            for load in [pool.submit(insert_shape, self.uri, collection, b) for b in batches]:
                load.result()

    @contextlib.contextmanager
    def updated(self, documents: int, rate: int) -> Iterator[None]:
        flags = ("--job=none", "--no-audit", "--seconds=3600", "--balance", f"--rate={6 * rate}")
        with subprocess.Popen(self.generator(documents, *flags), stdout=sys.stderr) as traffic:
            try:
                yield
                if traffic.poll() is not None:
                    sys.exit("the updates ended early")
            finally:
                traffic.kill()

    def build(self, index: Index, control: Cost | None = None) -> Cost:
        collection = self.client.bench[index.collection]
        before = self.spent()
        name = collection.create_index(list(index.key.items()), **index.options)
        cost = self.spent().less(before)
        if control:
            net = cost.less(control, cost.seconds / control.seconds)
            cost = dataclasses.replace(net, seconds=cost.seconds)
        report = self.client.bench.command("validate", index.collection)
        if not report["valid"] or name not in report["keysPerIndex"]:
            sys.exit(f"{self.system.name} built a wrong index on {index}: {report}")
        collection.drop_index(name)
        return cost


@contextlib.contextmanager
def serving(system: System, layout: Layout, data: Path) -> Iterator[Server]:
    with running(system, layout, data, kept=data / system.name) as (member,):
        with pymongo.MongoClient[Document](layout.uri) as client:
            yield Server(system, layout.uri, member.process.pid, client)


def measure(server: Server, index: Index, options: argparse.Namespace) -> Cost:
    server.settle()
    if not options.updates:
        return server.build(index)
    with server.updated(options.documents, options.updates):
        time.sleep(options.update_seconds)
        return server.build(index, control=server.spends_in(CONTROL_SECONDS))


def cells(costs: list[Cost], documents: int) -> tuple[list[float], list[str]]:
    """The medians of microseconds, bytes and seconds, and each as text with its range."""
    columns = [
        [cost.cpu_seconds * 1e6 / documents for cost in costs],
        [cost.moved_bytes / documents for cost in costs],
        [cost.seconds for cost in costs],
    ]
    medians = [statistics.median(column) for column in columns]
    return medians, [
        f"{number(median)} ({number(min(column))}-{number(max(column))})"
        for median, column in zip(medians, columns, strict=True)
    ]


def table(servers: list[Server], indexes: list[Index], options: argparse.Namespace) -> str:
    units = ("µs", "bytes", "live, s")
    rows = [["Index", *(f"{s.system.name} {unit}" for s in servers for unit in units)]]
    medians = []
    for index in indexes:
        turns = [[measure(s, index, options) for s in servers] for _ in range(options.runs)]
        results = [cells(list(costs), options.documents) for costs in zip(*turns, strict=True)]
        medians.append([median for own, _ in results for median in own])
        rows.append([str(index), *(cell for _, own in results for cell in own)])
        print(*rows[-1], sep=" | ", file=sys.stderr)
    if len(indexes) > 1:
        means = map(statistics.geometric_mean, zip(*medians, strict=True))
        rows.append(["Geometric mean", *map(number, means)])
    return markdown(rows)


def main() -> None:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--shapes", action="store_true", help="the ten indexes of shapes.py, not the invoices' one")
    add("--odd-shapes", action="store_true", help="likewise those of odd_shapes.py")
    add("--documents", type=int, default=4_000_000, help="in each collection")
    add("--document-bytes", type=int, default=1000, help="of each invoice")
    add("--unique", action="store_true", help="also build a unique index of the invoices")
    add("--format", type=int, choices=[1, 2], default=1, help="the invoices' storage format")
    add("--updates", type=int, default=0, help="writes to the invoices a second, beside reads")
    add("--update-seconds", type=float, default=20, help="of those before each build")
    add("--cores", type=int, default=4, help="for each member")
    add("--runs", type=int, default=3, help="of each index on each binary")
    add("--underway", type=Path, default=ROOT / "build/underway")
    add("--baseline", type=Path, help="an older Underway, to run in turn")
    add("--keep-data", type=Path, help="load into this directory, or reuse it")
    add("--scratch", type=Path, help="for the members' data")
    add("--port", type=int, default=27217)
    options = parser.parse_args()
    indexes = shapes.INDEXES * options.shapes + odd_shapes.INDEXES * options.odd_shapes
    if indexes and options.updates:
        parser.error("--updates is for the invoices")
    indexes = indexes or [INVOICE_INDEX, *[UNIQUE_INDEX] * options.unique]
    systems = [System("baseline", options.baseline)] if options.baseline else []
    systems.append(System("Underway", options.underway))
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        data = options.keep_data or scratch
        servers = [
            stack.enter_context(serving(system, Layout(data, port, [cores], cache_gb=1), data))
            for port, system in enumerate(systems, options.port)
        ]
        for server in servers:
            server.document_bytes = options.document_bytes
            for collection in sorted({index.collection for index in indexes}):
                server.load(collection, options.documents, options.format)
        print(table(servers, indexes, options))


if __name__ == "__main__":
    main()
