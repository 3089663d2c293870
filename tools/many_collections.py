"""Times catalog work in a set with N collections, and in one with ten times as many.

Each step goes through every collection, as an application's start or an operator's script would.
The sets take turns, a tenth of their collections at a time, so that both meet the same machine.
Prints each step's seconds and the members' processor seconds, with the ratio between the sizes.
"""

import argparse
import contextlib
import math
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pymongo
from pinned_sets import Layout, System, running
from pymongo.database import Database

ROOT = Path(__file__).resolve().parents[1]
TURNS = 10  # Each has a database of its own.
INSERTS_PER_TURN = 500
IDLE_SECONDS = 0.03  # Of processor time that a member may use in a second, and count as idle.

Document = dict[str, Any]


class Subject:
    """One of the two sets."""

    def __init__(
        self, arguments: argparse.Namespace, layout: Layout, count: int, stack: contextlib.ExitStack
    ) -> None:
        self.binary = arguments.binary
        self.uri = layout.uri
        self.members = stack.enter_context(
            running(System(f"underway-{count}", self.binary), layout, layout.scratch)
        )
        self.client: pymongo.MongoClient[Document] = pymongo.MongoClient(self.uri)
        stack.callback(self.client.close)
        self.names = [f"firm{i}" for i in range(count // TURNS)]
        self.rows = [
            {"_id": i, "day": i % 30, "memo": "x" * 200} for i in range(arguments.documents)
        ]

    def processor_seconds(self) -> float:
        stats = [Path(f"/proc/{member.process.pid}/stat").read_text() for member in self.members]
        ticks = sum(int(word) for stat in stats for word in stat.rpartition(")")[2].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def settle(self) -> None:
        """Waits for what a step left to the background, such as freeing dropped data."""
        before = -math.inf
        while (now := self.processor_seconds()) - before > IDLE_SECONDS * len(self.members):
            before = now
            time.sleep(1)

    def run(self, step: str, db: Database[Document]) -> None:
        migrate = ["migrate", db.name, "--to", "2", "--cluster-by", "day", "--uri", self.uri]
        steps: dict[str, Callable[[], object]] = {
            "create": lambda: [db.command("create", name) for name in self.names],
            "fill": lambda: [db[name].insert_many(self.rows) for name in self.names],
            "insert": lambda: [db.other.insert_one({}) for _ in range(INSERTS_PER_TURN)],
            "index": lambda: [db[name].create_index("day") for name in self.names],
            "migrate": lambda: subprocess.run(
                [self.binary, *migrate], check=True, capture_output=True
            ),
            "check": lambda: [self.check(db, name) for name in self.names],
            "drop": lambda: [db.drop_collection(name) for name in self.names],
        }
        steps[step]()

    def check(self, db: Database[Document], name: str) -> Document:
        checked = db.command("validate", name)
        assert checked["valid"] and checked["keysPerIndex"]["day_1"] == len(self.rows), checked
        return checked


def compare(step: str, subjects: list[Subject]) -> None:
    seconds = [0.0 for _ in subjects]
    used = [0.0 for _ in subjects]
    for turn in range(TURNS):
        for i, subject in enumerate(subjects):
            began, before = time.monotonic(), subject.processor_seconds()
            subject.run(step, subject.client[f"region{turn}"])
            seconds[i] += time.monotonic() - began
            subject.settle()
            used[i] += subject.processor_seconds() - before
    cells = (f"{a:9.2f} {b:9.2f} {b / max(a, 0.01):6.1f}x" for a, b in (seconds, used))
    print(f"{step:8}", *cells, flush=True)


def main() -> None:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--collections", type=int, default=900, help="the smaller number")
    add("--documents", type=int, default=20, help="in each collection")
    add("--members", type=int, default=3, help="in each set")
    add("--steps", default="create,fill,insert,index,migrate,check,drop", help="those to run")
    add("--binary", type=Path, default=ROOT / "build" / "underway", help="to measure")
    add("--port", type=int, default=27400, help="the first member's")
    add("--scratch", type=Path, help="for the members' data")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.scratch)))
        cores = [sorted(os.sched_getaffinity(0))] * arguments.members
        subjects = []
        for i, count in enumerate((arguments.collections, 10 * arguments.collections)):
            layout = Layout(scratch, arguments.port + i * arguments.members, cores, cache_gb=1)
            subjects.append(Subject(arguments, layout, count, stack))
        print("step     seconds: few, many, ratio    processor seconds: few, many, ratio")
        for step in arguments.steps.split(","):
            compare(step, subjects)


if __name__ == "__main__":
    main()
