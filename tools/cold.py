"""Measures one member whose data is mostly not in memory, and prints a line for each step.

read     reads by _id, evenly over all invoices, flat out
steady   the same, at --rate
reads    the generator's usual reads, flat out
beside   reads of the newest invoices, alone and then beside a third of --rate of cold ones
writes   inserts, updates and deletes, flat out
half     half reads and half writes, flat out
hold     --rate writes a second, and a few reads
build    an index build at that rate
unique   the same, of a unique index
rows     the same, on a field that has no column
migrate  a migration at that rate

With --memory-mb the member has a real limit. Otherwise its tables are dropped from the kernel's
cache four times a second, and it sees unused memory, so it makes no direct reads.

Bytes written include the compactions that were still due when the traffic ended. The last lines
are a table of medians and ranges.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from cold_meter import IMMUTABLE, Meter, evict, memory_limit
from cold_steps import STEPS, Steps
from peak_results import Summary
from pinned_sets import Layout, System, running

ROOT = Path(__file__).resolve().parents[1]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("steps", nargs="+", choices=STEPS)
    add("--loaded", type=Path, required=True, help="a folder on a disk; loaded if it is missing")
    add("--documents", type=int, default=12_000_000, help="invoices of 1 KB")
    add("--cache-mb", type=int, default=600)
    add("--cores", type=int, default=6, help="for the member; the generator gets the rest")
    add("--rate", type=int, default=60_000, help="a second, unless flat out")
    add("--sessions", type=int, default=512, help="flat out; a high rate gets more")
    add("--seconds", type=float, default=30, help="of each step, or before its job")
    add("--warm-up", type=float, default=5)
    add("--warm", action="store_true", help="leave the tables in the kernel's cache")
    add("--memory-mb", type=int, help="limit the member's memory, with that cache; needs root")
    add("--audit", action="store_true", help="end each turn with the slow audit")
    add("--underway", type=Path, default=ROOT / "build/underway", help="the member's binary")
    add("--generator", type=Path, help="its binary, if another")
    add("--baseline", type=Path, help="another binary, which loads the data and takes turns")
    add("--runs", type=int, default=1, help="of all the steps, for each binary")
    add("--port", type=int, default=27317, help="the member's; the next is for its metrics")
    add("--out", type=Path, default=ROOT / "build/cold", help="for the reports and logs")
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= options.cores:
        parser.error("the member leaves no core for the generator")
    options.generator = options.generator or options.underway
    return options


def load(options: argparse.Namespace, system: System, layout: Layout) -> None:
    """A member's address is part of its data, so later runs need the same --port."""
    draft = options.loaded.with_suffix(".loading")
    shutil.rmtree(draft, ignore_errors=True)
    with running(system, layout, options.out, kept=draft) as (member,):
        command = [options.generator, "bench", "--load-only", f"--uri={layout.uri}"]
        subprocess.run([*command, f"--documents={options.documents}"], check=True)
        Meter(member.process.pid, options.port + 1).await_idle()
    draft.rename(options.loaded)


def link_or_copy(source: str, target: str) -> None:
    if source.endswith(IMMUTABLE):
        os.link(source, target)
    elif not source.endswith(".spare"):
        shutil.copy2(source, target)


def rewind(options: argparse.Namespace, folder: Path) -> None:
    """Without its crash mark, as after a reboot, the member cannot tell that this disk is old."""
    shutil.copytree(options.loaded / "0", folder / "0", copy_function=link_or_copy)
    for mark in Path("/dev/shm").glob(f"underway-*-{options.port}"):
        mark.unlink()


def measure(options: argparse.Namespace) -> Summary:
    options.out.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    flags = (f"--http=127.0.0.1:{options.port + 1}", "--log-retention-mb=256")
    slices = [cores[: options.cores]]
    scratch = options.loaded.parent
    layout = Layout(scratch, options.port, slices, options.cache_mb / 1024, serve_flags=flags)
    systems = [System("baseline", options.baseline)] if options.baseline else []
    systems.append(System("underway", options.underway))
    if not options.loaded.exists():
        load(options, systems[0], layout)
    summary = Summary()
    for run in range(1, options.runs + 1):
        for system in systems:
            print(f"Run {run} of {system.name}", flush=True)
            out = options.out / f"{system.name}-{run}"
            out.mkdir(exist_ok=True)
            with tempfile.TemporaryDirectory(prefix="cold-", dir=scratch) as folder:
                rewind(options, Path(folder))
                with contextlib.ExitStack() as stack:
                    (member,) = stack.enter_context(running(system, layout, out, kept=Path(folder)))
                    if options.memory_mb:
                        stack.enter_context(memory_limit(member.process.pid, options.memory_mb))
                        evict(Path(folder))  # Pages that are cached already count for others.
                    stack.callback(member.kill)
                    meter = Meter(member.process.pid, options.port + 1)
                    steps = Steps(options, layout, meter, Path(folder), out)
                    for number, step in enumerate(options.steps, 1):
                        summary.add(system.name, step, steps.run_step(number, step))
    return summary


if __name__ == "__main__":
    print(f"\n{measure(parse_arguments())}")
