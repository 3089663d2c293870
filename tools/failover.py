"""Measures what applications see of each ordinary fault of a set that is building an index.

PyMongo and the Node.js driver run with default options. With --rate, `underway bench` adds heavy
load. Each figure is the median of the repeats, with the worst in brackets.
"""

import argparse
import collections
import contextlib
import itertools
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import pymongo
from failover_clients import BUILD, Driver, Generator, Second, start_drivers
from failover_faults import FAULTS, Faults
from pinned_sets import Layout, Member, System, await_healthy, running

Client = pymongo.MongoClient[dict[str, object]]
INDEX = {"key": {"firm": 1, "status": 1, "due": 1}, "name": "failover"}
WITHOUT_BUILD = {"follower-wipe"}  # So that the copy's own cost shows.
NORMAL_SECONDS = 3  # Before each fault.
WATCH_SECONDS = 5  # After it, under heavy load.


class Trial(NamedTuple):
    calm_until: float
    began: float
    ended: float
    elections: int


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("faults", nargs="+", choices=FAULTS)
    add("--underway", type=Path, default=BUILD / "underway")
    add("--repeats", type=int, default=10)
    add("--members", type=int, default=5)
    add("--cores", type=int, default=0, help="for each member; by default all share all")
    add("--cache-gb", type=float, default=1)
    add("--driver-rate", type=int, default=200, help="requests a second from each driver")
    add("--rate", type=int, default=0, help="operations a second from `underway bench`")
    add("--documents", type=int, default=1_000_000, help="with --rate")
    add("--first-port", type=int, default=27400)
    add("--scratch", type=Path, default=Path(tempfile.gettempdir()))
    add("--out", type=Path, default=BUILD / "failover", help="for the logs")
    return parser.parse_args()


def term(client: Client) -> int:
    return int(str(client.admin.command("replSetGetStatus")["term"]))


def run_trial(
    fault: str, layout: Layout, members: list[Member], drivers: list[Driver], heavy: bool
) -> Trial:
    await_healthy(layout.addresses)
    while any(driver.known < len(members) and driver.process.poll() is None for driver in drivers):
        time.sleep(0.1)
    time.sleep(NORMAL_SECONDS + 1 if heavy else 1)
    calm_until = time.time()
    with Client(layout.uri) as client:
        before = term(client)
        pace = {} if heavy else {"docsPerSecond": 15}
        if fault not in WITHOUT_BUILD:
            build = {"createIndexes": "invoices", "indexes": [INDEX], "wait": False}
            client.bench.command(build | pace)
    faults = Faults(layout, members)
    with contextlib.contextmanager(FAULTS[fault])(faults):
        time.sleep(WATCH_SECONDS if heavy else 2)
        ended = time.time()
    await_healthy(layout.addresses)
    with Client(layout.uri) as client:
        if fault not in WITHOUT_BUILD:
            client.bench.invoices.drop_index(str(INDEX["name"]))
        return Trial(calm_until, faults.struck_at, ended, term(client) - before)


def spread(figures: Iterable[float], digits: int = 0) -> str:
    listed = list(figures)
    return f"{statistics.median(listed):.{digits}f} ({max(listed):.{digits}f})"


def describe_driver(driver: Driver, trials: list[Trial]) -> str:
    longest, pauses, p99s = [], [], []
    errors: collections.Counter[str] = collections.Counter()
    for trial in trials:
        requests = driver.between(trial.began - 0.1, trial.ended)
        waits = sorted(1000 * (each.ended - each.began) for each in requests)
        longest.append(waits[-1])
        p99s.append(waits[len(waits) * 99 // 100])
        writes = sorted(r.ended for r in requests if "read" not in r.kind and not r.error)
        pauses.append(1000 * max(b - a for a, b in itertools.pairwise(writes)))
        errors.update(f"{each.kind}: {each.error[:60]}" for each in requests if each.error)
    text = (
        f"  {driver.name}: longest wait {spread(longest)} ms, pause in writes {spread(pauses)} ms"
    )
    text += f", p99 {spread(p99s, 1)} ms, {errors.total()} errors"
    return text + "".join(f"\n    {count} x {error}" for error, count in errors.most_common(4))


def describe_generator(seconds: list[Second], trials: list[Trial]) -> str:
    def within(began: float, ended: float) -> list[Second]:
        return [each for each in seconds if began - 1 < each.began <= ended - 1]

    def times_normal(field: str, trial: Trial, after: float) -> float:
        normal = within(trial.calm_until - NORMAL_SECONDS, trial.calm_until)
        worst = max(getattr(each, field) for each in within(trial.began + after, trial.ended))
        return float(worst / statistics.median(getattr(each, field) for each in normal))

    pauses = (max(each.pause for each in within(t.began, t.ended)) for t in trials)
    text = f"  bench: pause in writes {spread(pauses)} ms"
    for label, after in (("throughout", 0), ("after 2 s", 3)):
        reads, writes = (
            spread((times_normal(field, trial, after) for trial in trials), 1)
            for field in ("read_p99", "write_p99")
        )
        text += (
            f"\n    the worst second's p99 {label}, times normal: reads {reads}, writes {writes}"
        )
    return text


def main() -> None:
    options = parse_options()
    options.out.mkdir(parents=True, exist_ok=True)
    cores, each = sorted(os.sched_getaffinity(0)), options.cores
    member_cores = [cores[i * each : (i + 1) * each] or cores for i in range(options.members)]
    client_cores = cores[each * options.members :]
    if not client_cores:
        sys.exit("--cores leaves no core for the clients")
    layout = Layout(options.scratch, options.first_port, member_cores, options.cache_gb)
    with running(System("underway", options.underway), layout, options.out) as members:
        generator = None
        with Client(layout.uri) as client:
            client.failover.notes.insert_one({"_id": 0})
            if options.rate:
                bench = [str(BUILD / "underway"), "bench", f"--uri={layout.uri}"]
                bench.append(f"--documents={options.documents}")
                generator = Generator(bench, options.rate, client_cores, options.out)
            else:
                client.bench.invoices.insert_many({"firm": n} for n in range(20_000))
        drivers = start_drivers(layout.uri, options.driver_rate, client_cores)
        trials = {
            fault: [
                run_trial(fault, layout, members, drivers, generator is not None)
                for _ in range(options.repeats)
            ]
            for fault in options.faults
        }
        time.sleep(2)  # For the last requests to end.
        seconds, problems = generator.finish() if generator else ([], [])
    for fault, repeats in trials.items():
        lasted = spread((trial.ended - trial.began for trial in repeats), 1)
        print(f"{fault}: {sum(t.elections for t in repeats)} elections, watched for {lasted} s")
        for driver in drivers:
            print(describe_driver(driver, repeats))
        if seconds:
            print(describe_generator(seconds, repeats))
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
