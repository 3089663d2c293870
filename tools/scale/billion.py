"""Loads one member with tiny documents, and builds an index under traffic and kills.

Each document is {_id, k}. Its key `k` starts as a function of its id, so the clients need only
remember what they have changed. Each step prints a line. The exit code is 0 if every check passed.
"""

import argparse
import contextlib
import json
import random
import socket
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event, Thread
from typing import TypeVar

import bson
from pymongo import DeleteOne, MongoClient, ReplaceOne
from pymongo.collection import Collection
from pymongo.errors import ConnectionFailure
from report import Record, peaks, show
from sets import ReplicaSet

from member import Member

KEYS = 1_000_003  # A prime.
STRIDE = 618_034  # Scatters the keys of neighbouring ids.
INVERSE = pow(STRIDE, -1, KEYS)
CLIENTS = 4
LOAD_BATCH = 10_000
BATCH = 50
DOCUMENT = struct.Struct("<9si3six")
T = TypeVar("T")


def connect(port: int) -> Collection[Record]:
    return MongoClient[Record]("127.0.0.1", port, directConnection=True).tiny.documents


def through_kills(request: Callable[[], T]) -> T:
    """A restarted member refuses requests at once, until it has replayed its log."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionFailure):
            return request()
        time.sleep(0.05)
    return request()


def load(port: int, documents: int, part: int) -> int:
    """Returns the sum that `audit` checks. It writes OP_MSG itself, since PyMongo is too slow."""
    command = bytes(5) + bson.encode({"insert": "documents", "$db": "tiny"})
    head, total = struct.pack("<i", DOCUMENT.size) + b"\x10_id\0", 0
    with socket.create_connection(("127.0.0.1", port)) as link, link.makefile("rb") as replies:
        for first in range(part * LOAD_BATCH, documents, CLIENTS * LOAD_BATCH):
            ids = range(first, min(first + LOAD_BATCH, documents))
            pairs = [(i, i * STRIDE % KEYS) for i in ids]
            total += sum([(i % 997 + 1) * k for i, k in pairs])
            rows = [DOCUMENT.pack(head, i, b"\x10k\0", k) for i, k in pairs]
            section = b"documents\0" + b"".join(rows)
            body = command + struct.pack("<bi", 1, 4 + len(section)) + section
            link.sendall(struct.pack("<4i", 16 + len(body), 0, 0, 2013) + body)
            (length,) = struct.unpack("<i", replies.read(4))
            reply: Record = bson.decode(replies.read(length - 4)[17:])
            if reply.get("n") != len(ids) or "writeConcernError" in reply:
                raise RuntimeError(f"an insert failed: {reply}")
    return total


class Client:
    """Owns the documents whose key is `part` modulo CLIENTS, so it knows each answer exactly."""

    def __init__(self, port: int, documents: int, part: int) -> None:
        self.collection, self.documents = connect(port), documents
        self.keys = range(part, KEYS, CLIENTS)
        self.changed: dict[int, int | None] = {}  # None is a deleted document.
        self.written: list[int] = []
        self.arrivals: dict[int, set[int]] = defaultdict(set)  # Ids that were ever given a key.
        self.counts: Counter[str] = Counter()

    def key_of(self, i: int) -> int | None:
        return self.changed.get(i, i * STRIDE % KEYS if i < self.documents else None)

    def pick(self) -> int:
        """A quarter were written before. About a tenth of the rest lie past the loaded ids."""
        if self.written and random.random() < 0.25:
            return random.choice(self.written)
        first = random.choice(self.keys) * INVERSE % KEYS
        return random.randrange(first, max(self.documents * 11 // 10, KEYS), KEYS)

    def write(self) -> None:
        writes: list[DeleteOne | ReplaceOne[Record]] = []
        for i in {self.pick() for _ in range(BATCH)}:
            new = None if random.random() < 0.1 else random.choice(self.keys)
            for key, sign in ((self.key_of(i), -1), (new, 1)):
                if key is not None:
                    self.counts.update(count=sign, ids=sign * i, keys=sign * (i % 997 + 1) * key)
            self.changed[i] = new
            self.written.append(i)
            if new is None:
                writes.append(DeleteOne({"_id": i}))
            else:
                self.arrivals[new].add(i)
                writes.append(ReplaceOne({"_id": i}, {"k": new}, upsert=True))
        through_kills(lambda: self.collection.bulk_write(writes))
        self.counts["writes"] += len(writes)

    def check(self, query: Record, ids: set[int], hint: str) -> None:
        rows = through_kills(lambda: list(self.collection.find(query, hint=hint)))
        expected = [(i, key) for i in sorted(ids) if (key := self.key_of(i)) is not None]
        self.counts[hint] += 1
        if sorted((row["_id"], row["k"]) for row in rows) != expected:
            self.counts["wrong"] += 1
            print(f"A wrong answer to {query}", flush=True)

    def read_by_id(self) -> None:
        ids = {self.pick() for _ in range(BATCH)}
        self.check({"_id": {"$in": list(ids)}}, ids, "_id_")

    def read_by_key(self) -> None:
        """Asks for a key that a written document has, or had at first."""
        i = random.choice(self.written)
        key = random.choice([i * STRIDE % KEYS, self.key_of(i) or self.keys[0]])
        ids = {*range(key * INVERSE % KEYS, self.documents, KEYS), *self.arrivals[key]}
        self.check({"k": key}, {i for i in ids if self.key_of(i) == key}, "k_1")


def traffic(options: argparse.Namespace, part: int) -> tuple[Counter[str], dict[float, float]]:
    """Also returns when each batch of writes began, and how long it took."""
    client, waits = Client(options.port, options.documents, part), {}
    while not (options.dir / "stop").exists():
        began = time.time()
        client.write()
        waits[began] = time.time() - began
        client.read_by_id()
        if len(waits) % 20 == 0 and (options.dir / "live").exists():  # Or it would scan.
            client.read_by_key()
        time.sleep(max(0, began + BATCH * CLIENTS / options.rate - time.time()))
    return client.counts, waits


def build(member: Member, collection: Collection[Record], kills: list[float]) -> Record:
    """Returns the seconds spent in each phase, and in restarts."""
    index = {"key": {"k": 1}, "name": "k_1"}
    collection.database.command("createIndexes", collection.name, indexes=[index], wait=False)
    seconds: Record = defaultdict(float)
    last = time.time()
    while job := next(iter(collection.database.client.admin.command("listJobs")["jobs"]), None):
        phase = job["phase"]
        if kills and job["percent"] >= kills[0]:
            phase, kills = "restarts", kills[1:]
            member.kill()
            member.start()
            through_kills(collection.find_one)
        else:
            time.sleep(0.05)
        seconds[phase] += time.time() - last
        last = time.time()
    return seconds


def audit(collection: Collection[Record], expected: Counter[str]) -> bool:
    weight = {"$add": [{"$mod": ["$_id", 997]}, 1]}
    sums = {"count": 1, "ids": "$_id", "keys": {"$multiply": [weight, "$k"]}}
    group = {"_id": None} | {name: {"$sum": value} for name, value in sums.items()}
    (row,) = collection.aggregate([{"$group": group}])
    return all(row[name] == expected[name] for name in sums)


def run(options: argparse.Namespace, member: Member, pool: ProcessPoolExecutor) -> bool:
    spans = {}

    @contextlib.contextmanager
    def step(name: str) -> Iterator[Record]:
        began = time.time()
        result: Record = {}
        yield result
        spans[name] = (began, time.time())
        member.sample()
        records = map(json.loads, (options.dir / f"{options.port}.jsonl").read_text().splitlines())
        samples = [r for r in records if r["event"] == "sample" and r["time"] >= began]
        show(member.address, name, peaks(samples) | {"seconds": spans[name][1] - began} | result)

    documents, collection = options.documents, connect(options.port)
    counts = Counter(count=documents, ids=documents * (documents - 1) // 2)
    with step("load"):
        counts["keys"] = sum(pool.map(partial(load, options.port, documents), range(CLIENTS)))
    clients = pool.map(partial(traffic, options), range(CLIENTS))
    with step("before"):
        time.sleep(options.seconds)
    with step("build") as result:
        result |= build(member, collection, options.kill_at)
    (options.dir / "live").touch()
    with step("after"):
        time.sleep(options.seconds)
    (options.dir / "stop").touch()
    waits: dict[float, float] = {}
    for its_counts, its_waits in clients:
        counts.update(its_counts)
        waits |= its_waits
    for name in ("before", "build", "after"):
        began, ended = spans[name]
        if ms := sorted(1000 * wait for at, wait in waits.items() if began <= at < ended):
            row = {"medianMs": ms[len(ms) // 2], "p99Ms": ms[len(ms) * 99 // 100], "maxMs": ms[-1]}
            show("writes", name, {"batches": len(ms)} | row)
    show("clients", "all", {name: counts[name] for name in ("writes", "_id_", "k_1", "wrong")})
    with step("sums") as sums:
        sums["ok"] = audit(collection, counts)
    with step("validate") as valid:
        valid["ok"] = collection.database.command("validate", collection.name)["valid"]
    return bool(sums["ok"] and valid["ok"] and counts["k_1"] and not counts["wrong"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory, for the store and the records")
    add("--port", type=int, required=True)
    add("--documents", type=int, default=1_000_000_000)
    add("--rate", type=int, default=5000, help="documents written a second, and as many read")
    add("--seconds", type=float, default=20, help="of traffic before the build, and after it")
    add("--kill-at", type=float, nargs="*", default=[30, 75, 90], help="percents of the build")
    add("--flags", default="--cache-mb 2048 --log-retention-mb 256", help="for the member")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    address = f"127.0.0.1:{options.port}"
    start = "underway serve --dir {dir} --listen {address} --set {set} --members {members} "
    alone = ReplicaSet("tiny", f"mongodb://{address}", [address])
    member = Member(alone, address, options.dir, options.dir, start + options.flags)
    ended = Event()

    def watch() -> None:
        while not ended.wait(1):
            member.sample()

    with ProcessPoolExecutor(CLIENTS) as pool:
        pool.submit(int).result()  # Forks the clients before any thread starts.
        try:
            member.start()
            Thread(target=watch, daemon=True).start()
            passed = run(options, member, pool)
        finally:
            ended.set()
            (options.dir / "stop").touch()
            member.kill()
    raise SystemExit(not passed)


if __name__ == "__main__":
    main()
