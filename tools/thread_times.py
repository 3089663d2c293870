"""Where a process's processor time goes, by the names of its threads."""

import contextlib
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ThreadTimes:
    """In seconds. Threads that have ended are left out."""

    elapsed: float
    # By id and name: the time that it ran, and that it waited for a core.
    threads: dict[tuple[str, str], tuple[float, float]]

    @staticmethod
    def read(pid: int) -> "ThreadTimes":
        threads = {}
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text().strip()
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                threads[thread.name, name] = (ran / 1e9, waited / 1e9)
        return ThreadTimes(time.monotonic(), threads)

    def __sub__(self, earlier: "ThreadTimes") -> "ThreadTimes":
        threads = {}
        for thread, (ran, waited) in self.threads.items():
            had_run, had_waited = earlier.threads.get(thread, (0, 0))
            threads[thread] = (ran - had_run, waited - had_waited)
        return ThreadTimes(self.elapsed - earlier.elapsed, threads)

    def by_name(self, part: int) -> dict[str, float]:
        sums: dict[str, float] = defaultdict(float)
        for (_, name), times in self.threads.items():
            sums[name] += times[part]
        return sums

    @property
    def running(self) -> dict[str, float]:
        return self.by_name(0)

    @property
    def waiting(self) -> dict[str, float]:
        return self.by_name(1)

    def cores(self) -> float:
        return sum(self.running.values()) / self.elapsed

    def __str__(self) -> str:
        """The cores that each kind of thread used, and in brackets those that it waited for."""
        busiest = sorted(self.running, key=lambda name: -self.running[name])
        return " ".join(
            f"{name} {self.running[name] / self.elapsed:.2f}"
            f" ({self.waiting[name] / self.elapsed:.2f})"
            for name in busiest
            if self.running[name] > 0.03 * self.elapsed
        )
