"""Keeps an archive through the faults, and reads what it restores to random instants."""

import shutil
import time
from datetime import datetime, timedelta

from archive_tools import Archive
from harness import ReplicaSet, underway, wait_until
from readers import EVERY_INVOICE
from workers import PATIENCE
from writers import DATABASE

FLAGS = ("--base-hours", "0.01", "--keep-hours", "0.2")
FARTHEST_BACK = timedelta(minutes=2)  # Far less than is kept, so that no restore meets pruning.
MILLISECOND = timedelta(milliseconds=1)
NO_CLOCK = "could not tell the time"


def clock_offsets():
    """Bounds of the record's clock minus the wall clock."""
    before, wall, after = time.monotonic(), time.time(), time.monotonic()
    return [before - wall, after - wall]


class Restores:
    """The members must run on this machine, whose clock the record is judged by."""

    def __init__(self, recorder, rng, collections):
        self._recorder, self._rng, self._collections = recorder, rng, collections
        self._archive = Archive(recorder.directory / "archive", recorder.uri, *FLAGS)
        self._root = recorder.directory / "restored"
        self._offsets = clock_offsets()
        self._archive.start()
        wait_until(lambda: self._archive.status()["ok"], "the archive's first base", PATIENCE)

    def stop(self):
        self._archive.kill()

    def step(self):
        status = self._archive.status()
        earliest, latest = (datetime.fromisoformat(status[end]) for end in ("earliest", "latest"))
        reach = min(latest - earliest, FARTHEST_BACK) // MILLISECOND
        instant = latest - self._rng.randint(0, reach) * MILLISECOND
        at = instant.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        if any(gap["from"] <= at <= gap["to"] for gap in status["gaps"]):
            return
        times = [instant.timestamp() + offset for offset in self._offsets + clock_offsets()]
        self._restore({"at": at, "start": min(times), "end": max(times)})

    def _restore(self, labels):
        self._root.mkdir()
        restored = ReplicaSet(self._root, 1, name="restored")
        try:
            flags = ("--dir", restored.members[0].dir, "--at", labels["at"])
            result = underway("restore", self._archive.path, *flags, check=False)
            assert result.returncode == 0 or NO_CLOCK in result.stderr, result.stderr
            self._recorder.note("restore", made=result.returncode == 0)
            if result.returncode == 0:
                self._read(restored.start().client[DATABASE], labels)
        finally:
            restored.close()
        shutil.rmtree(self._root)

    def _read(self, database, labels):
        for name in self._collections:
            read = {"collection": name, "filter": EVERY_INVOICE, "form": "find"}
            answer = list(database[name].find(EVERY_INVOICE))
            self._recorder.note("restored", answer=answer, **read, **labels)
            valid = database.command("validate", name)["valid"]
            self._recorder.note("validate", collection=name, valid=valid, member="restored")
