"""What the clients of day.py saw, and the checks of a set's contents against it."""

import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pymongo
from bson.codec_options import DatetimeConversion
from pymongo.client_session import ClientSession
from pymongo.errors import ConnectionFailure, OperationFailure, PyMongoError
from report import Record

Client = pymongo.MongoClient[Record]
Totals = dict[str, int]
PAIR = ("debits", "credits")  # Each transaction inserts its number into both.
MODULUS = 1_000_003
HISTORY_ERRORS = (280, 286)


def connect(uri: str, **options: Any) -> Client:
    return Client(uri, datetime_conversion=DatetimeConversion.DATETIME_MS, **options)


def totals(client: Client) -> Totals:
    """Sums that change with any lost, doubled or misplaced write of `underway bench`."""
    due = {"$mod": [{"$toLong": "$due"}, MODULUS]}
    sums = {
        "count": 1,
        "ids": "$_id",
        "revisions": {"$multiply": ["$_id", "$rev"]},
        "dues": {"$cond": [{"$gt": ["$rev", 1]}, due, 0]},
    }
    group = {"_id": None} | {name: {"$sum": value} for name, value in sums.items()}
    (row,) = client.bench.invoices.aggregate([{"$group": group}])
    return {name: int(row[name]) for name in sums}


@dataclass(frozen=True)
class Baseline:
    totals: Totals
    updated: dict[int, tuple[int, int]]  # The revision and due date of each updated invoice.

    @staticmethod
    def of(client: Client) -> "Baseline":
        rows = client.bench.invoices.find({"rev": {"$gt": 1}}, {"rev": 1, "due": 1})
        updated = {row["_id"]: (row["rev"], int(row["due"])) for row in rows}
        return Baseline(totals(client), updated)


class Consumer(threading.Thread):
    """Writes a line for each event of one change stream, which any member may serve."""

    def __init__(self, uri: str, file: Path) -> None:
        super().__init__(daemon=True)
        client = connect(uri, readPreference="nearest", socketTimeoutMS=10_000)
        self._database = client.bench
        self._stream = self._database.watch()
        self._file = file
        self.reached_ms = 0
        self.figures = {"events": 0, "reopened": 0, "outOfOrder": 0, "worstLagMs": 0}
        self.start()

    def run(self) -> None:
        last = ""
        with self._file.open("w", buffering=1) as file:
            for event in self._events():
                self.figures["events"] += 1
                self.figures["outOfOrder"] += event["_id"]["_data"] <= last
                last = event["_id"]["_data"]
                fields = event.get("updateDescription", {}).get("updatedFields")
                fields = fields or event.get("fullDocument") or {}
                key, wall = event["documentKey"]["_id"], int(event["wallTime"])
                what = f"{event['ns']['coll']} {event['operationType']} {key}"
                file.write(f"{wall} {what} {fields.get('rev', 0)} {int(fields.get('due', 0))}\n")
                lag = int(time.time() * 1000) - wall
                if lag > self.figures["worstLagMs"]:
                    self.figures |= {"worstLagMs": lag, "worstLagFromMs": wall}
                self.reached_ms = wall

    def _events(self) -> Iterator[Mapping[str, Any]]:
        """The driver resumes once by itself. After a second failure, the application must."""
        while True:
            try:
                if not self._stream.alive:
                    self._stream = self._database.watch(resume_after=self._stream.resume_token)
                yield from self._stream
            except (ConnectionFailure, OperationFailure) as error:
                if getattr(error, "code", None) in HISTORY_ERRORS:
                    raise
                print(f"The stream is opened again after: {error}", flush=True)
                self.figures["reopened"] += 1
                self._stream.close()
                time.sleep(0.2)


@dataclass(frozen=True)
class Transaction:
    number: int
    began_ms: float
    acknowledged_ms: float | None


class Writer(threading.Thread):
    """Commits small transactions in turn, and notes when each began and was acknowledged."""

    def __init__(self, uri: str) -> None:
        super().__init__(daemon=True)
        self._client = connect(uri, socketTimeoutMS=10_000)
        self._ending = threading.Event()
        self.transactions: list[Transaction] = []
        self.start()

    def run(self) -> None:
        while not self._ending.wait(0.005):
            began = time.time() * 1000
            try:
                with self._client.start_session() as session:
                    session.with_transaction(self._insert)
                acknowledged = time.time() * 1000
            except PyMongoError as error:
                print(f"A transaction failed: {error}", flush=True)
                acknowledged = None
            self.transactions.append(Transaction(len(self.transactions), began, acknowledged))

    def _insert(self, session: ClientSession) -> None:
        for name in PAIR:
            self._client.bench[name].insert_one({"_id": len(self.transactions)}, session=session)

    def end(self) -> None:
        self._ending.set()
        self.join()


@dataclass
class Replay:
    """The state that the stream's events lead to."""

    totals: Totals
    numbers: dict[str, list[int]]
    events: int = 0
    misfits: int = 0  # Events that do not follow from the last one of their invoice.

    def add(self, key: int, revision: int, due: int, sign: int) -> None:
        if revision > 0:
            self.totals["count"] += sign
            self.totals["ids"] += sign * key
            self.totals["revisions"] += sign * key * revision
            self.totals["dues"] += sign * (due % MODULUS) * (revision > 1)


def replay(baseline: Baseline, file: Path, before_ms: float) -> Replay:
    result = Replay(dict(baseline.totals), {name: [] for name in PAIR})
    known = dict(baseline.updated)
    with file.open() as lines:
        for wall, collection, kind, *numbers in map(str.split, lines):
            if int(wall) >= before_ms:
                break
            key, revision, due = map(int, numbers)
            result.events += 1
            if collection in PAIR:
                result.numbers[collection].append(key)
                continue
            old = known.get(key, (0 if kind == "insert" else 1, 0))
            result.misfits += old[0] == 0 if kind == "delete" else revision != old[0] + 1
            result.add(key, *old, sign=-1)
            result.add(key, revision, due, sign=1)
            known[key] = (revision, due)
    return result


def compare(client: Client, stream: Replay, sent: list[Transaction], at_ms: float) -> Record:
    """Whether a set holds what the stream gave, and the writer committed, before a time."""
    stored = {name: sorted(row["_id"] for row in client.bench[name].find()) for name in PAIR}
    present = set(stored[PAIR[0]])
    due = {each.number for each in sent if (each.acknowledged_ms or at_ms) < at_ms}
    begun = {each.number for each in sent if each.began_ms <= at_ms}
    found = totals(client)
    faults = {
        "totalsDiffer": found != stream.totals,
        "misfitEvents": stream.misfits,
        "transactionsDifferFromStream": stored != {k: sorted(v) for k, v in stream.numbers.items()},
        "partsOfTransactions": len(present ^ set(stored[PAIR[1]])),
        "lost": len(due - present),
        "fromLater": len(present - begun),
    }
    figures = {"events": stream.events, "transactions": len(present), "documents": found["count"]}
    return {"ok": not any(faults.values())} | figures | faults
