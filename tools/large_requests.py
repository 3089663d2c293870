"""Times small requests, at a fixed rate, beside one kind of large request after another.

It uses the database `bench` of a set that is already running, and prints a line for each kind.

none       no large request
write      replaces a document of 15 MB
read       finds it
insert     inserts 100,000 documents of 400 bytes in one request
update     changes an indexed field of 30,000 of them, atomically
delete     deletes all 100,000, atomically
find       reads 100,000 invoices
aggregate  totals every firm's invoices
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import bson
import pymongo
from bson.raw_bson import RawBSONDocument

ROOT = Path(__file__).resolve().parents[1]
KINDS = ["none", "write", "read", "insert", "update", "delete", "find", "aggregate"]
BATCH = 100_000
UPDATED = 30_000
WARM_UP_SECONDS = 1


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("kinds", nargs="*", default=KINDS, metavar="KIND")
    add("--uri", required=True)
    add("--documents", type=int, default=1_000_000, help="invoices of 1 KB")
    add("--rate", type=int, default=20_000, help="small requests a second, one in six a write")
    add("--seconds", type=int, default=12, help="for each kind")
    add("--every", type=int, default=3, help="seconds from one large request to the next")
    add("--underway", type=Path, default=ROOT / "build/underway", help="the generator")
    options = parser.parse_args()
    if unknown := set(options.kinds) - set(KINDS):
        parser.error(f"no such kind: {', '.join(unknown)}")
    return options


class Requests:
    """Each kind's method readies the data for some rounds, and returns the request of a round."""

    def __init__(self, uri: str, rounds: int) -> None:
        client: pymongo.MongoClient[Any] = pymongo.MongoClient(uri)
        self.db = client.bench
        self.rounds = rounds
        self.huge = {"bytes": os.urandom(15_000_000)}
        fields = ({"_id": i, "firm": i % 997, "n": i, "note": "x" * 360} for i in range(BATCH))
        self.batch = [RawBSONDocument(bson.encode(document)) for document in fields]

    def reset(self, collections: int, filled: bool) -> None:
        for name in self.db.list_collection_names(filter={"name": {"$regex": "^large"}}):
            self.db.drop_collection(name)
        for number in range(collections):
            self.db[f"large{number}"].create_index([("firm", 1), ("n", 1)])
            if filled:
                self.db[f"large{number}"].insert_many(self.batch)

    def await_traffic(self, small: subprocess.Popen[bytes]) -> None:
        def updates() -> int:
            return int(self.db.command("serverStatus")["opcounters"]["update"])

        before = updates()
        while updates() == before and small.poll() is None:
            time.sleep(0.05)

    def none(self) -> Callable[[int], object]:
        return lambda _: None

    def write(self) -> Callable[[int], object]:
        return lambda n: self.db.huge.replace_one({"_id": 1}, self.huge | {"n": n}, upsert=True)

    def read(self) -> Callable[[int], object]:
        self.write()(-1)
        return lambda _: self.db.huge.find_one({"_id": 1})

    def insert(self) -> Callable[[int], object]:
        self.reset(self.rounds, filled=False)
        return lambda n: self.db[f"large{n}"].insert_many(self.batch)

    def update(self) -> Callable[[int], object]:
        self.reset(1, filled=True)
        return lambda _: self.db.large0.update_many({"_id": {"$lt": UPDATED}}, {"$inc": {"n": 1}})

    def delete(self) -> Callable[[int], object]:
        self.reset(self.rounds, filled=True)
        return lambda n: self.db[f"large{n}"].delete_many({})

    def find(self) -> Callable[[int], object]:
        return lambda _: sum(map(len, self.db.invoices.find_raw_batches(limit=BATCH)))

    def aggregate(self) -> Callable[[int], object]:
        totals = [{"$group": {"_id": "$firm", "total": {"$sum": "$total"}}}]
        return lambda _: list(self.db.invoices.aggregate(totals))


def generator(options: argparse.Namespace, *flags: str) -> list[str]:
    words = [str(options.underway), "bench", "--json", "--reuse", "--balance", "--no-audit"]
    return [
        *words,
        "--job=none",
        f"--uri={options.uri}",
        f"--documents={options.documents}",
        *flags,
    ]


def measure(options: argparse.Namespace, kind: str, requests: Requests) -> bool:
    send = getattr(requests, kind)()
    flags = [f"--rate={options.rate}", "--sessions=1024", "--after=0"]
    flags += [f"--warm-up={WARM_UP_SECONDS}", f"--seconds={options.seconds}"]
    command = generator(options, *flags)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as small:
        requests.await_traffic(small)
        start, took = time.time(), []
        for number in range(requests.rounds):
            time.sleep(max(0, start + WARM_UP_SECONDS + 0.2 + number * options.every - time.time()))
            began = time.monotonic()
            send(number)
            took.append(time.monotonic() - began)
        report = json.loads(small.communicate()[0])
    text = f"{kind:<10}"
    for direction in ("read", "write"):
        own = report["before"][direction]
        text += (
            f" {direction} p50 {own['p50Ms']:5.1f} p99 {own['p99Ms']:6.1f} max {own['maxMs']:5.0f};"
        )
    print(f"{text} each large one {statistics.median(took) * 1000:.0f} ms", flush=True)
    return bool(report["ok"])


def main() -> bool:
    options = parse_arguments()
    subprocess.run(generator(options, "--load-only"), check=True, stdout=subprocess.DEVNULL)
    requests = Requests(options.uri, options.seconds // options.every)
    return all(measure(options, kind, requests) for kind in options.kinds)


if __name__ == "__main__":
    sys.exit(0 if main() else "an answer was wrong")
