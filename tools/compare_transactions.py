"""Runs build/transaction_bench on MongoDB and Underway in turn, each time on a fresh set."""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from compare import ROOT, installed_mongod
from pinned_sets import Layout, System, pinned, running


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--members", type=int, default=5)
    add("--cores", type=int, default=4, help="for each member; the clients get the rest")
    add("--clerks", type=int, nargs="+", default=[64], help="sessions at once")
    add("--seconds", type=float, default=10)
    add("--runs", type=int, default=3)
    add("--mongod", type=Path, help="by default the one that `make compare` installs")
    add("--underway", type=Path, default=ROOT / "build/underway")
    add("--bench", type=Path, default=ROOT / "build/transaction_bench")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for data and logs")
    add("--port", type=int, default=27317, help="the first member's")
    options = parser.parse_args()
    cores, each = sorted(os.sched_getaffinity(0)), options.cores
    if len(cores) <= options.members * each:
        parser.error("the members leave no core for the clients")
    shares = [cores[i * each : (i + 1) * each] for i in range(options.members)]
    layout = Layout(options.scratch, options.port, shares, cache_gb=2)
    mongodb = System("MongoDB", options.mongod or installed_mongod(), is_mongodb=True)
    for clerks in options.clerks:
        for system in [mongodb, System("Underway", options.underway)] * options.runs:
            flags = [f"--uri={layout.uri}", f"--clerks={clerks}", f"--seconds={options.seconds}"]
            command = pinned(cores[options.members * each :], [str(options.bench), *flags])
            with running(system, layout, options.scratch):
                result = subprocess.check_output(command, text=True).strip()
            print(f"{system.name}, {clerks} sessions: {result}", flush=True)


if __name__ == "__main__":
    main()
