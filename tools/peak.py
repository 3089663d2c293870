"""Holds pinned members at a high rate through a series of steps, and prints a line for each.

peak     closed loop; unless --rate is given, later steps run at 80% of it, or 360,000 if less
hold     --rate for --hold-seconds
half     half of that rate
large    the same, beside 15 MB writes and reads and scans of the whole collection
flood    nothing but writes, from 3,000 sessions
transactions  transaction_bench, which must lie beside the generator

Each run has a fresh set. The last lines are a table of medians and ranges. For jobs, see
scale/main_job.py.
"""

import argparse
import os
import tempfile
from dataclasses import replace
from pathlib import Path

from peak_results import Summary
from peak_steps import Steps
from pinned_sets import Layout, System, make_secrets, running

ROOT = Path(__file__).resolve().parents[1]
AT_A_RATE = ["hold", "half", "large"]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("steps", nargs="+", choices=["peak", *AT_A_RATE, "flood", "transactions"])
    add("--documents", type=int, default=10_000_000, help="invoices of 1 KB")
    add("--members", type=int, default=5)
    add("--cores", type=int, default=5, help="for each member; the generator gets the rest")
    add("--shared-cores", type=int, default=0, help="further ones, which all members may use")
    add("--cache-gb", type=float, default=0, help="for each member; 0 for its default")
    add("--log-mb", type=int, help="each member keeps this much log, and no older history")
    add("--rate", type=int, help="operations a second, one in six a write")
    add("--multiplex", type=int, default=0, help="as for `underway bench`; stock drivers do not")
    add("--seconds", type=float, default=15, help="of each step but hold")
    add("--hold-seconds", type=float, default=600)
    add("--underway", type=Path, default=ROOT / "build/underway", help="the members' binary")
    add("--generator", type=Path, help="its binary, if another")
    add("--baseline", type=Path, help="another binary for the members, which takes turns")
    add("--locked", action="store_true", help="a set with TLS and logins also takes turns")
    add("--runs", type=int, default=1, help="of all the steps, for each kind of set")
    add("--threads", action="store_true", help="also print the cores used by each kind of thread")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the members' data")
    add("--port", type=int, default=27217, help="the first member's")
    add("--out", type=Path, default=ROOT / "build/peak", help="for the reports and logs")
    options = parser.parse_args()
    if options.rate is None and options.steps[0] != "peak" and set(options.steps) & set(AT_A_RATE):
        parser.error("give --rate, or begin with peak")
    if len(os.sched_getaffinity(0)) <= options.members * options.cores + options.shared_cores:
        parser.error("the members leave no core for the generator")
    options.generator = options.generator or options.underway
    return options


def measure(options: argparse.Namespace) -> Summary:
    options.out.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    used = options.members * options.cores
    shared = cores[used : used + options.shared_cores]
    slices = [cores[i : i + options.cores] + shared for i in range(0, used, options.cores)]
    flags = (f"--log-retention-mb={options.log_mb}",) if options.log_mb else ()
    plain = Layout(options.scratch, options.port, slices, options.cache_gb, serve_flags=flags)
    sets = [(System("baseline", options.baseline), plain)] if options.baseline else []
    sets.append((System("underway", options.underway), plain))
    if options.locked:
        locked = replace(plain, secrets=make_secrets(options.out))
        sets.append((System("locked", options.underway), locked))
    summary = Summary()
    for run in range(1, options.runs + 1):
        for system, layout in sets:
            print(f"Run {run} of {system.name}", flush=True)
            out = options.out / f"{system.name}-{run}"
            out.mkdir(exist_ok=True)
            steps = Steps(options, layout, cores[used + len(shared) :], out)
            with running(system, layout, out) as members:
                for number, step in enumerate(options.steps, 1):
                    summary.add(system.name, step, steps.run_step(number, step, members))
    return summary


if __name__ == "__main__":
    print(f"\n{measure(parse_arguments())}")
