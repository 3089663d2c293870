"""Keeps a member's tables out of the kernel's cache, and reads what the member has used."""

import contextlib
import os
import threading
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from thread_times import ThreadTimes

IMMUTABLE = (".sst", ".col", ".run")
EVICTION_SECONDS = 0.25
IDLE_CORES = 0.05


def evict(folder: Path) -> None:
    for parent, _, names in os.walk(folder):
        for name in filter(lambda name: name.endswith(IMMUTABLE), names):
            with contextlib.suppress(FileNotFoundError), Path(parent, name).open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def memory_limit(pid: int, megabytes: int) -> Iterator[None]:
    """Moves the process into a new control group, which needs root. It must end in the block."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    if "memory" in own:
        parent, setting = Path("/sys/fs/cgroup/memory" + own["memory"]), "memory.limit_in_bytes"
    else:  # In version 2, a group that has processes cannot limit its children.
        parent, setting = Path("/sys/fs/cgroup"), "memory.max"
    group = parent / f"underway-cold-{pid}"
    group.mkdir()
    try:
        (group / setting).write_text(str(megabytes << 20))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        group.rmdir()


@contextlib.contextmanager
def evicting(folder: Path) -> Iterator[None]:
    ended = threading.Event()

    def repeat() -> None:
        while not ended.wait(EVICTION_SECONDS):
            evict(folder)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


@dataclass(frozen=True)
class Usage:
    counts: dict[str, float]  # The member's metrics, the lines of /proc/PID/io, and "processor".
    threads: ThreadTimes

    def __sub__(self, earlier: "Usage") -> "Usage":
        counts = {name: now - earlier.counts.get(name, 0) for name, now in self.counts.items()}
        return Usage(counts, self.threads - earlier.threads)


@dataclass(frozen=True)
class Meter:
    pid: int
    http_port: int

    def processor_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read(self) -> Usage:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.http_port}/metrics") as page:
            text = page.read().decode() + Path(f"/proc/{self.pid}/io").read_text().replace(":", "")
        rows = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#")
        counts = {name.removeprefix("underway_"): float(value) for name, value in rows}
        return Usage(counts | {"processor": self.processor_seconds()}, ThreadTimes.read(self.pid))

    def await_idle(self) -> None:
        """Until flushes and compactions have ended."""
        before = -1.0
        while (now := self.processor_seconds()) - before > IDLE_CORES:
            before = now
            time.sleep(1)
