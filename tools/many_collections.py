"""Times catalog work on N collections, and again on ten times as many, each in a fresh set.

Each step goes through every collection in turn, as an application's start or an operator's script
would. Prints its seconds and the members' processor seconds, with the ratio between the sizes.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pymongo
from pinned_sets import Layout, Member, System, running

ROOT = Path(__file__).resolve().parents[1]
INSERTS = 5000

Cost = tuple[float, float]  # Seconds, and processor seconds.


def processor_seconds(members: list[Member]) -> float:
    stats = [Path(f"/proc/{member.process.pid}/stat").read_text() for member in members]
    ticks = sum(int(word) for stat in stats for word in stat.rpartition(")")[2].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def measure(arguments: argparse.Namespace, layout: Layout, count: int) -> dict[str, Cost]:
    client: pymongo.MongoClient[dict[str, Any]] = pymongo.MongoClient(layout.uri)
    db = client.shop
    firms = [db[f"firm{i}"] for i in range(count)]
    rows = [{"_id": i, "day": i % 30, "memo": "x" * 200} for i in range(arguments.documents)]
    migrate = [arguments.binary, "migrate", "shop", "--to", "2", "--cluster-by", "day"]
    steps: dict[str, Callable[[], object]] = {
        "create": lambda: [db.command("create", firm.name) for firm in firms],
        "fill": lambda: [firm.insert_many(rows) for firm in firms],
        "insert": lambda: [db.other.insert_one({}) for _ in range(INSERTS)],
        "index": lambda: [firm.create_index("day") for firm in firms],
        "migrate": lambda: subprocess.run(
            [*migrate, "--uri", layout.uri], check=True, capture_output=True
        ),
        "drop": lambda: [db.drop_collection(firm) for firm in firms],
    }
    costs = {}
    with running(System("underway", arguments.binary), layout, layout.scratch) as members, client:
        for name, step in steps.items():
            if name not in arguments.steps:
                continue
            began, used = time.monotonic(), processor_seconds(members)
            step()
            costs[name] = (time.monotonic() - began, processor_seconds(members) - used)
            print(f"{count} collections, {name}: {costs[name][0]:.2f} s", flush=True)
            if name in ("index", "migrate"):
                for firm in firms:
                    checked = db.command("validate", firm.name)
                    assert checked["valid"] and checked["nrecords"] == len(rows), checked
    return costs


def main() -> None:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--collections", type=int, default=900, help="the smaller number")
    add("--documents", type=int, default=20, help="in each collection")
    add("--members", type=int, default=3, help="in the set")
    add("--steps", default="create,fill,insert,index,migrate,drop", help="those to run")
    add("--binary", type=Path, default=ROOT / "build" / "underway", help="to measure")
    add("--port", type=int, default=27400, help="the first member's")
    add("--scratch", type=Path, help="for the members' data")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as scratch:
        cores = [sorted(os.sched_getaffinity(0))] * arguments.members
        layout = Layout(Path(scratch), arguments.port, cores, cache_gb=1)
        few, many = (measure(arguments, layout, arguments.collections * n) for n in (1, 10))
    print("step     seconds: few, many, ratio    processor seconds: few, many, ratio")
    for name in few:
        pairs = zip(few[name], many[name], strict=True)
        print(f"{name:8}", *(f"{a:9.2f} {b:9.2f} {b / max(a, 0.01):6.1f}x" for a, b in pairs))


if __name__ == "__main__":
    main()
