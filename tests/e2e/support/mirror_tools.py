"""Runs `underway mirror`, writes to its source, and compares its two ends."""

import contextlib
import json
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from bson import CodecOptions, decode_iter
from bson.raw_bson import RawBSONDocument
from harness import BINARY, SANITIZER_REPORT, TIMEOUT, underway, wait_until
from pymongo.errors import ConnectionFailure, OperationFailure
from relay import relay

BLOCKED = 371
BODY_OFFSET = 21
WITH_DEPARTED = {"withDeparted": True}  # As a comment, it shows what a moved firm has left behind.


class Mirror:
    """From one set to another. `uris` replaces theirs."""

    def __init__(self, log_path, source, target, *flags, uris=None):
        self.log_path = log_path
        self.source, self.target = source, target
        self.source_uri, self.target_uri = uris or (source.uri, target.uri)
        self.ends = ["--from", self.source_uri, "--to", self.target_uri]
        self.flags = list(flags)
        self.processes = []
        self.binary = BINARY  # Of `run` and `status`.

    def start(self, *flags):
        command = [self.binary, "mirror", "run", *self.ends, *self.flags, *map(str, flags)]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command], stdout=log, stderr=log
            )
        self.processes.append(self.process)
        return self

    def log(self):
        return self.log_path.read_text() if self.log_path.exists() else ""

    def exit_code(self):
        return self.process.wait(TIMEOUT)

    def kill(self):
        assert self.process.poll() is None, self.log()
        self.process.kill()
        self.exit_code()

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        assert self.exit_code() == 0, self.log()

    def command(self, name, *flags, check=True):
        return underway("mirror", name, *self.ends, *flags, check=check)

    def status(self):
        words = ("mirror", "status", "--to", self.target_uri, "--json")
        if self.binary == BINARY:
            result = underway(*words, check=False)
        else:
            result = subprocess.run([self.binary, *words], capture_output=True, timeout=TIMEOUT)
        return json.loads(result.stdout)

    def wait_until(self, condition):
        def holds():
            assert self.process.poll() is None, self.log()
            return condition()

        wait_until(holds, condition)
        return self

    def following(self):
        def follows(status):
            return status.get("phase") == "following" and status["running"]

        return self.wait_until(lambda: follows(self.status()))

    def try_finish(self):
        return self.command("finish", "--max-pause-seconds", TIMEOUT, check=False)

    def finish(self):
        result = self.try_finish()
        assert result.returncode == 0, result.stderr + self.log()
        assert self.exit_code() == 0, self.log()
        assert self.status()["phase"] == "finished"

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        print(self.log())
        assert not SANITIZER_REPORT.search(self.log())


@contextlib.contextmanager
def watched_mirror(make_mirror, source, target, before, *flags):
    """A mirror that follows. Each of its commands to the source waits for `before(command)`."""

    def answer(request, forward):
        before(next(decode_iter(request[BODY_OFFSET:])))
        return forward(request)

    with relay(source.members[0], answer) as address:
        uris = (f"mongodb://{address}/?directConnection=true", target.uri)
        with contextlib.closing(make_mirror(source, target, *flags, uris=uris)) as mirror:
            yield mirror.start().following()


def documents(collection, where=None):
    raw = collection.with_options(codec_options=CodecOptions(RawBSONDocument))
    return sorted(bytes(each.raw) for each in raw.find(where, comment=WITH_DEPARTED))


def contents(db):
    """Every collection's options, indexes and documents' bytes, and every view."""
    found = {}
    for entry in db.list_collections():
        name = entry["name"]
        if name == "system.views":
            continue
        found[name] = {"options": {k: v for k, v in entry["options"].items() if k != "comment"}}
        if entry["type"] == "collection":
            found[name]["indexes"] = {each["name"]: dict(each) for each in db[name].list_indexes()}
            found[name]["documents"] = documents(db[name])
        # Only MongoDB lists the version of its ICU.
        for definition in (found[name]["options"], *found[name].get("indexes", {}).values()):
            definition.get("collation", {}).pop("version", None)
    return found


def assert_equal(mirror, name="shop"):
    original, copy = (contents(each.client[name]) for each in (mirror.source, mirror.target))
    assert original
    assert copy.keys() == original.keys()
    for collection, parts in original.items():
        for part, value in parts.items():
            if part == "documents":
                assert not set(copy[collection][part]) ^ set(value), collection
            else:
                assert copy[collection][part] == value, collection


@contextlib.contextmanager
def traffic(*steps, tolerated=()):
    """Repeats each step(random) on a thread of its own, until a write block refuses it."""
    stop = threading.Event()

    def repeat(seed, step):
        chance = random.Random(seed)
        while not stop.wait(0.002):
            try:
                step(chance)
            except ConnectionFailure:
                continue
            except OperationFailure as error:
                code = next(iter(error.details.get("writeErrors", [])), {}).get("code", error.code)
                if code == BLOCKED:
                    return
                if code not in tolerated:
                    raise

    with ThreadPoolExecutor(len(steps)) as pool:
        writers = [pool.submit(repeat, *each) for each in enumerate(steps)]
        try:
            yield
        finally:
            stop.set()
        for writer in writers:
            writer.result()
