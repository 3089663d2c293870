"""Large writes that race with small ones, over shared connections.

A *sheet* is a thousand rows and a blob in a collection, beside its invoices. It has a writer for
each of several *counters*, which repeats each statement until it has an answer. So a read shows how
many writes of each it holds, and a write that is lost, repeated or torn shows in the counts.
"""

import random
import time
import uuid

from bson import Binary, Int64
from record import EXPECTED_CODES
from workers import PATIENCE
from writers import DATABASE

ROWS = 1000  # Enough for a statement that changes them all to be logged in pieces.
BLOB_BYTES = [600_000] * 4 + [2_200_000]  # Likewise; the largest even when it is patched.
APART = 10**6  # Firms and tags from here on match no filter for invoices.
WAYS = {
    "by_firm": {"firm": {"$gte": APART}},
    "by_tag": {"tags": {"$gte": APART}},
    "by_serial": {"serial": {"$gte": "row", "$lt": "rox"}},
    None: {"sheet": True},
}
SUMMARY = {
    "_id": None,
    "rows": {"$sum": 1},
    "hit": {"$sum": "$hit"},
    "round": {"$addToSet": "$round"},
    "batch": {"$addToSet": "$batch"},
}


def blob(version):
    """Every fourth version is all new. The rest differ a little, so the log carries a patch."""
    base, rng = random.Random(version // 4), random.Random(version)
    whole = base.randbytes(base.choice(BLOB_BYTES))
    at, cut = rng.randrange(len(whole)), rng.randrange(1000)
    return whole[:at] + rng.randbytes(rng.randrange(1000)) + whole[at + cut :]


def row(id_):
    fields = {"sheet": True, "firm": APART, "tags": [APART], "round": 0, "hit": 0, "batch": 0}
    return {"_id": id_, "serial": id_} | fields


class SheetWriter:
    """Each method named after a counter gives its next command, and the replies' possible `n`."""

    RESTS = {"round": 1, "batch": 3, "blob": 1, "hit": 0.02, "guest": 0.05}  # Seconds.

    def __init__(self, recorder, pipes, rng, collection, counter):
        self._recorder, self._pipes, self._rng = recorder, pipes, rng
        self._collection, self._counter = collection, counter
        self._session = {"id": Binary.from_uuid(uuid.uuid4())}
        self._host = pipes.hosts[0]
        self._number = 0

    def step(self):
        self._number += 1
        command, counts = getattr(self, self._counter)()
        labels = {"collection": self._collection, "counter": self._counter, "number": self._number}
        deadline = time.monotonic() + PATIENCE
        while True:
            with self._recorder.request("count", None, expected=counts, **labels) as event:
                reply = self._pipes.ask(self._host, command | {"$db": DATABASE}, event, 3)
                event["reply"] = {"n": reply["n"], "errors": reply.get("writeErrors", [])[:1]}
            if "reply" in event:
                return
            assert event["code"] in EXPECTED_CODES, event
            assert time.monotonic() < deadline, f"no answer to {labels}"
            self._host = self._rng.choice(self._pipes.hosts)
            time.sleep(0.03)

    def _retryable(self, verb, field, statements):
        retry = {"lsid": self._session, "txnNumber": Int64(self._number)}
        return {verb: self._collection, field: statements} | retry, [len(statements)]

    def _update(self, ids, change):
        return self._retryable("update", "updates", [{"q": {"_id": i}, "u": change} for i in ids])

    def round(self):
        """One atomic change of every row. Its filter makes a repeat change none."""
        number = self._number
        keys = {
            "firm": APART + number % 7,
            "tags": [APART + number, APART + 1],
            "serial": {"$concat": ["$_id", f"-{number}"]},
        }
        values = dict(self._rng.sample(sorted(keys.items()), self._rng.randrange(4)))
        query = {"sheet": True, "round": {"$lt": number}}
        update = {"q": query, "u": [{"$set": values | {"round": number}}], "multi": True}
        return {"update": self._collection, "updates": [update]}, [ROWS, ROWS + 1]

    def batch(self):
        """A statement for each row. It is not atomic, but a retry repeats none of them."""
        return self._update([f"row-{i}" for i in range(ROWS)], {"$inc": {"batch": 1}})

    def blob(self):
        return self._update(["blob"], {"$inc": {"blob": 1}, "$set": {"bytes": blob(self._number)}})

    def hit(self):
        change = {"$inc": {"hit": 1}, "$set": {"firm": APART + self._rng.randrange(9)}}
        return self._update([f"row-{self._rng.randrange(ROWS)}"], change)

    def guest(self):
        """A further row comes and goes. A round that brought it back would fail the next insert."""
        if self._number % 2:
            return self._retryable("insert", "documents", [row("guest")])
        return self._retryable("delete", "deletes", [{"q": {"_id": "guest"}, "limit": 1}])


class SheetReader:
    """One session, which carries its cluster time to any member."""

    def __init__(self, recorder, pipes, rng, collections, name):
        self._recorder, self._pipes, self._rng = recorder, pipes, rng
        self._collections, self._name = collections, name
        self._times = {}

    def step(self):
        rng = self._rng
        mode = rng.choice(["primary", "primaryPreferred", "nearest", "nearest"])
        way = rng.choice([*WAYS, *WAYS, "blob"])
        self.read(rng.choice(self._pipes.hosts), mode, rng.choice(self._collections), way)

    def read(self, host, mode, collection, way, timeout=1):
        """Returns whether the member answered."""
        hint = way if way != "blob" and self._rng.random() < 0.5 else None
        if way == "blob":
            stages = [{"$match": {"_id": "blob"}}]
        else:
            stages = [{"$match": WAYS[way] | {"_id": {"$ne": "guest"}}}, {"$group": SUMMARY}]
        command = {"aggregate": collection, "pipeline": stages, "cursor": {}, "$db": DATABASE}
        command |= {"$readPreference": {"mode": mode}} | ({"hint": hint} if hint else {})
        labels = {"collection": collection, "way": way, "hint": hint, "session": self._name}
        with self._recorder.request(
            "read sheet", None, leader=mode != "nearest", **labels
        ) as event:
            reply = self._pipes.ask(host, command | self._times, event, timeout)
            self._times = {"$clusterTime": reply["$clusterTime"]}
            found = event["found"] = (reply["cursor"]["firstBatch"] or [{}])[0]
            if "bytes" in found:
                found["intact"] = found.pop("bytes") == blob(found["blob"])
        return "error" not in event


def load_sheet(sender, collection):
    documents = [row(f"row-{i}") for i in range(ROWS)]
    documents.append({"_id": "blob", "serial": "blob", "blob": 0, "bytes": blob(0)})
    assert sender.send({"insert": collection, "documents": documents})["n"] == len(documents)
