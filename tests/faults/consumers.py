"""Change streams over the books and the lists.

A *leg* is all that one consumer reads from one starting time on, through any number of resumes.
"""

import itertools

from bson import Timestamp
from pymongo.errors import PyMongoError
from stream_rules import HISTORY_LOST
from writers import DATABASE

EVENTS_PER_STEP = 500
RECORDED = ("operationType", "ns", "documentKey", "fullDocument", "updateDescription")
INVOICE_OR_LIST = [{"documentKey._id": each} for each in ({"$type": "int"}, {"$regex": "^list-"})]


def time_of(token):
    """A token's text begins with a tag of one byte and its cluster time."""
    return int(token["_data"][2:18], 16)


def cluster_time(client):
    """A time by which every write so far has committed. None if no leader answers."""
    try:
        stamp = client[DATABASE].command("count", "nothing")["operationTime"]
    except PyMongoError:
        return None
    return stamp.time << 32 | stamp.inc


class Consumer:
    """Where the driver gives up resuming, it resumes with any of `clients`."""

    def __init__(self, recorder, rng, collections, clients, name, since):
        self._recorder, self._rng, self._clients, self._name = recorder, rng, clients, name
        self._stages = [{"$match": {"ns.coll": {"$in": collections}, "$or": INVOICE_OR_LIST}}]
        self._legs = itertools.count()
        self._stream = None
        self._earliest = since  # A leg must not begin within one of the load's batches.
        self._begin(since)

    def _begin(self, since):
        """Without a time, the leg begins wherever the member is."""
        self._leg, self._since, self._token = f"{self._name} {next(self._legs)}", since, None

    def _open(self):
        if self._token:
            start = {self._rng.choice(["resume_after", "start_after"]): self._token}
        elif self._since:
            start = {"start_at_operation_time": Timestamp(*divmod(self._since, 1 << 32))}
        else:
            start = {"batch_size": 0}
        in_reach = [client for client in self._clients if client.nodes]
        database = self._rng.choice(in_reach or self._clients)[DATABASE]
        self._stream = database.watch(self._stages, max_await_time_ms=1, **start)
        self._token = self._stream.resume_token
        self._since = self._since or time_of(self._token) + 1

    def _close(self):
        if self._stream is not None:
            self._stream.close()
        self._stream = None

    def step(self):
        changes = []
        with self._recorder.request("watch", None, leg=self._leg) as request:
            request["resumes"] = self._token is not None
            if self._stream is None:
                self._open()
            while len(changes) < EVENTS_PER_STEP:
                change = self._stream.try_next()
                self._token = self._stream.resume_token
                if change is None:
                    break
                fields = {name: change[name] for name in RECORDED if name in change}
                changes.append(fields | {"token": change["_id"]["_data"]})
        if self._token:
            span = {"since": self._since, "reached": time_of(self._token)}
            self._recorder.note("changes", leg=self._leg, changes=changes, **span)
        if "error" in request:
            self._close()
        if request.get("code") == HISTORY_LOST:
            self._begin(None)

    def hop(self):
        """Resumes on another member. Sometimes it goes back up to half a minute instead."""
        if self._token and self._rng.random() < 0.05:
            earlier = time_of(self._token) - (self._rng.randrange(30) << 32)
            self._begin(max(earlier, self._earliest))
        self.step()
        self._close()

    def passes(self, time):
        """Takes a step, and returns whether the consumer has had every event up to `time`."""
        self.step()
        return self._token and time_of(self._token) > time
