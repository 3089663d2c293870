"""The writes of the workload.

A *book* is a range of invoices with one writer, which repeats each statement until it has an
answer. So the book's states form one known sequence. A *list* is a document to which many clients
append unique tokens, with only the driver's own retry. So its last value gives its order.
"""

import itertools
import time

from bson import Int64
from record import EXPECTED_CODES
from workers import PATIENCE

DATABASE = "faults"
BOOKS = 2  # In each collection.
TICKETS = 12  # Values of a unique index, for which a collection's books compete.
TOKENS_PER_LIST = 40
MOST_TOTAL = 1000


def spread(size):
    """How many firms and tags there are, so that answers are small whatever a book's size."""
    return max(20, size // 10)


class Sender:
    """Sends one write at a time, and repeats it as a driver would: with the same number."""

    def __init__(self, recorder, client, rng, **labels):
        self._recorder, self._rng, self._labels = recorder, rng, labels
        self._database = client[DATABASE]
        self._sessions = [client.start_session(causal_consistency=False) for _ in range(10)]
        self._latest = {}
        self.count = 0

    def send(self, command, retryable=True):
        self.count += 1
        # Each session is half as likely as the one before, so some lie idle through many faults.
        session = self._sessions[min(int(self._rng.expovariate(0.7)), len(self._sessions) - 1)]
        if self._rng.random() < 0.25:  # It must wait for a majority all the same.
            command = command | {"writeConcern": {"w": 1, "j": False}}
        if retryable:
            command = command | {"txnNumber": Int64(self.count)}
            self._latest[session] = (self.count, command, time.monotonic())
        deadline = time.monotonic() + PATIENCE
        while (reply := self._attempt(session, self.count, command)) is None:
            assert time.monotonic() < deadline, f"no answer to {command}"
            time.sleep(0.05)
        return reply

    def echo(self):
        """Repeats a write that has been answered, as if that answer had been lost."""
        if self._latest:
            session, (number, command, sent) = self._rng.choice(list(self._latest.items()))
            if time.monotonic() - sent < PATIENCE:  # The set may forget an older one.
                self._attempt(session, number, command)

    def _attempt(self, session, number, command):
        labels = self._labels | {"number": number, "command": command}
        with self._recorder.request("write", 3, **labels) as event:
            reply = self._database.command(command, session=session)
            errors = [error["code"] for error in reply.get("writeErrors", [])]
            if "writeConcernError" in reply:
                event.update(error="write concern", code=reply["writeConcernError"]["code"])
            else:
                event["reply"] = {"n": reply["n"], "errors": errors}
        assert event.get("code") in EXPECTED_CODES, event
        return event.get("reply")


class Book:
    """Every statement sets `stamp` to its number, so no two versions of an invoice are equal."""

    def __init__(self, recorder, client, rng, collection, book, size):
        self._rng, self._collection, self._book, self._size = rng, collection, book, size
        self.sender = Sender(recorder, client, rng, collection=collection, book=book)
        self._ids = range(book, BOOKS * size, BOOKS)

    def load(self):
        for first in range(0, self._size, 1000):
            invoices = [self._invoice(id_) for id_ in self._ids[first : first + 1000]]
            self.sender.send({"insert": self._collection, "documents": invoices})

    def step(self):
        rng = self._rng
        id_ = rng.choice(self._ids[:10] if rng.random() < 0.3 else self._ids)
        draw = rng.random()
        if draw < 0.06:
            self.sender.echo()
        elif draw < 0.09:
            self._update_firm()
        elif draw < 0.17:
            deletes = [{"q": {"_id": id_}, "limit": 1}]
            self.sender.send({"delete": self._collection, "deletes": deletes})
        elif draw < 0.37:
            self.sender.send({"insert": self._collection, "documents": [self._invoice(id_)]})
        elif draw < 0.44:
            self._update({"_id": rng.choice(self._ids[:10])}, {"ticket": rng.randrange(TICKETS)})
        elif draw < 0.50:
            self._update({"_id": rng.choice(self._ids[:10])}, {}, {"$unset": {"ticket": 1}})
        else:
            fresh = self._invoice(id_)
            fields = rng.sample(["firm", "total", "tags", "serial"], rng.randrange(4))
            self._update({"_id": id_}, {field: fresh[field] for field in fields if field in fresh})

    def _invoice(self, id_):
        rng, values = self._rng, range(spread(self._size))
        invoice = {
            "_id": id_,
            "book": self._book,
            "stamp": self.sender.count + 1,
            "edits": 0,
            "firm": rng.choice(values),
            "total": rng.randrange(MOST_TOTAL),
            "serial": 4 * id_ + rng.randrange(4),
            "tags": rng.choice([rng.choice(values), rng.choices(values, k=rng.randrange(4))]),
        }
        if rng.random() < 0.03:
            del invoice["firm"]
        return invoice

    def _update(self, query, values, more=None, multi=False):
        change = {"$set": values | {"stamp": self.sender.count + 1}, "$inc": {"edits": 1}}
        updates = [{"q": query, "u": change | (more or {}), "multi": multi}]
        self.sender.send({"update": self._collection, "updates": updates}, retryable=not multi)

    def _update_firm(self):
        """One atomic change of many invoices. It cannot be a retryable write, so its filter
        makes a repeat change nothing."""
        stamp = {"$lte": self.sender.count}
        query = {"firm": self._rng.randrange(8), "book": self._book, "stamp": stamp}
        self._update(query, {}, {"$inc": {"edits": 1, "total": 1}}, multi=True)


class Lists:
    def __init__(self, recorder, collections):
        self._recorder, self._collections = recorder, collections
        self._tokens = itertools.count()
        self._newest = 0

    def current(self):
        """The collection and `_id` of the list that is being filled."""
        return self._place(self._newest)

    def _place(self, token):
        number = token // TOKENS_PER_LIST
        return self._collections[number % len(self._collections)], f"list-{number}"

    def append(self, client, session_name):
        token = self._newest = next(self._tokens)
        collection, id_ = self._place(token)
        change = {"$push": {"tokens": token}, "$setOnInsert": {"serial": id_}}
        labels = {"list": id_, "token": token, "session": session_name}
        with self._recorder.request("append", None, **labels) as event:
            event["tokens"] = client[DATABASE][collection].find_one_and_update(
                {"_id": id_}, change, upsert=True, return_document=True
            )["tokens"]

    def read_all(self, client):
        """Records the last value of every list. Returns whether the member answered."""
        with self._recorder.request("lists", PATIENCE) as event:
            event["lists"] = {
                found["_id"]: found["tokens"]
                for collection in self._collections
                for found in client[DATABASE][collection].find({"tokens": {"$exists": True}})
            }
        return "error" not in event
