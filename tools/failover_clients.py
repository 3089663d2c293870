"""The clients of failover.py: two stock drivers, and `underway bench` for the heavy load."""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

from latency_plot import Report
from pinned_sets import pinned

TOOLS = Path(__file__).resolve().parent
BUILD = TOOLS.parent / "build"


class Request(NamedTuple):
    kind: str
    began: float
    ended: float
    error: str | None


class Driver:
    """A running failover_load program, and all that it has reported."""

    def __init__(self, name: str, program: list[str], uri: str, rate: int, cores: list[int]):
        self.name = name
        self.known = 0
        self.requests: list[Request] = []
        self.process = subprocess.Popen(
            pinned(cores, [*program, uri, str(rate)]),
            stdout=subprocess.PIPE,
            env=os.environ | {"NODE_PATH": str(BUILD / "clients/node_modules")},
        )
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for kind, *fields in map(json.loads, self.process.stdout or ()):
            if kind == "known":
                self.known = fields[0]
            else:
                self.requests.append(Request(kind, *fields))

    def between(self, began: float, ended: float) -> list[Request]:
        return [each for each in self.requests if each.ended >= began and each.began <= ended]


def start_drivers(uri: str, rate: int, cores: list[int]) -> list[Driver]:
    programs = {
        "PyMongo": [sys.executable, str(TOOLS / "failover_load.py")],
        "Node.js": [str(BUILD / "node/bin/node"), str(TOOLS / "failover_load.js")],
    }
    return [Driver(name, program, uri, rate, cores) for name, program in programs.items()]


class Second(NamedTuple):
    began: float
    read_p99: float
    write_p99: float
    pause: float


class Generator:
    """Loads invoices, and then holds a rate until it is stopped. It checks every answer."""

    def __init__(self, command: list[str], rate: int, cores: list[int], out: Path) -> None:
        command = pinned(cores, [*command, f"--threads={len(cores)}"])
        subprocess.run([*command, "--load-only"], check=True, capture_output=True)
        self.rate_file = out / "rate"
        self.rate_file.write_text(str(rate))
        self.began = int(time.time()) + 15
        command += ["--reuse", "--balance", "--json", "--job=none", "--warm-up=0"]
        command += ["--seconds=86400", f"--rate={rate}", f"--rate-file={self.rate_file}"]
        command += [f"--sessions={min(4096, max(64, rate // 40))}", f"--start-at={self.began}"]
        with (out / "bench.log").open("w") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        time.sleep(self.began + 5 - time.time())

    def finish(self) -> tuple[list[Second], list[str]]:
        """Each second's figures, and what the checks found."""
        self.rate_file.write_text("stop")
        report: Report = json.loads(self.process.communicate()[0])
        seconds = [
            Second(
                self.began + n, s["read"]["p99Ms"], s["write"]["p99Ms"], s["longestWritePauseMs"]
            )
            for n, s in enumerate(report["series"])
        ]
        return seconds, report["problems"]
