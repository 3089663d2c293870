"""Where a process's processor time goes, by the names of its threads."""

import contextlib
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ThreadTimes:
    """In seconds. Threads that have ended are left out."""

    elapsed: float
    running: dict[str, float]
    waiting: dict[str, float]  # For a core.

    @staticmethod
    def read(pid: int) -> "ThreadTimes":
        running: Counter[str] = Counter()
        waiting: Counter[str] = Counter()
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text().strip()
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                running[name] += ran
                waiting[name] += waited
        return ThreadTimes(
            time.monotonic(),
            {name: nanos / 1e9 for name, nanos in running.items()},
            {name: nanos / 1e9 for name, nanos in waiting.items()},
        )

    def __sub__(self, earlier: "ThreadTimes") -> "ThreadTimes":
        return ThreadTimes(
            self.elapsed - earlier.elapsed,
            {name: now - earlier.running.get(name, 0) for name, now in self.running.items()},
            {name: now - earlier.waiting.get(name, 0) for name, now in self.waiting.items()},
        )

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
