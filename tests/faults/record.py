"""The record of a run: one JSON object a line, gzipped. All times come from one monotonic clock."""

import contextlib
import gzip
import json
import threading
import time

import pymongo
from pymongo import monitoring
from pymongo.errors import PyMongoError

VERSION = 2
# What a fault may cause: no leader, a recovering member, a timeout, or a cursor that is gone.
EXPECTED_CODES = {None, 6, 7, 43, 50, 89, 91, 189, 262, 10107, 11600, 11602, 13435, 13436}


class _Replies(monitoring.CommandListener, threading.local):
    """Tells the calling thread which member answered, and from which snapshot."""

    def __init__(self):
        self.event = {}

    def started(self, event):
        if event.command_name not in ("getMore", "killCursors"):
            self.event["sent"] = self.event.get("sent", 0) + 1

    def succeeded(self, event):
        stamp = event.reply.get("operationTime")  # A member that is catching up has none.
        if stamp and event.command_name not in ("getMore", "killCursors"):
            self.event["member"] = "{}:{}".format(*event.connection_id)
            self.event["position"] = stamp.time << 32 | stamp.inc

    def failed(self, event):
        pass


@contextlib.contextmanager
def _unmask_overflow():
    """After 1,024 retries within a timeout, PyMongo 4.18 overflows as it works out its backoff."""
    try:
        yield
    except OverflowError as overflow:
        if isinstance(overflow.__context__, PyMongoError):
            raise overflow.__context__ from None
        raise


class Recorder:
    def __init__(self, path, hosts, set_name):
        self.hosts = hosts
        self.set_name = set_name
        self.uri = f"mongodb://{','.join(hosts)}/?replicaSet={set_name}"
        self.directory = path.parent
        self._file = gzip.open(path, "wt", compresslevel=1)
        self._lock = threading.Lock()
        self._replies = _Replies()
        self.note("run", version=VERSION, hosts=hosts, wall=time.time())

    def client(self, host=None, **options):
        """A client of the set, or of one member, whose replies `request` can see."""
        target = {"directConnection": True} if host else {"replicaSet": self.set_name}
        listeners = [self._replies]
        return pymongo.MongoClient(
            host or self.hosts, event_listeners=listeners, **target, **options
        )

    def note(self, type_, **fields):
        now = time.monotonic()
        self._write({"type": type_, "start": now, "end": now, **fields})

    @contextlib.contextmanager
    def request(self, type_, timeout, **fields):
        """Records the block as one request. A driver error ends the block and is recorded."""
        event = self._replies.event = {"type": type_, "start": time.monotonic(), **fields}
        try:
            with pymongo.timeout(timeout), _unmask_overflow():
                yield event
        except PyMongoError as error:
            details = getattr(error, "details", None)
            event["error"] = str(error)[:200]
            event["code"] = details.get("code") if isinstance(details, dict) else None
        event["end"] = time.monotonic()
        self._replies.event = {}
        self._write(event)

    def _write(self, event):
        line = json.dumps(event, separators=(",", ":"), default=str) + "\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)

    def close(self):
        with self._lock:
            self._file.close()


def read_record(path):
    """A record that was cut short ends early, and the checker then finds it unfinished."""
    with gzip.open(path, "rt") as file, contextlib.suppress(EOFError):
        for line in file:
            event = json.loads(line)
            if event["type"] == "run" and event["version"] != VERSION:
                raise ValueError(f"{path} is a record of version {event['version']}")
            yield event
