"""Holds five pinned members at a high rate through a series of steps, and prints a line for each.

peak     closed loop; unless --rate is given, later steps run at 80% of it, or 360,000 if less
hold     --rate for --hold-seconds
build    an index build at that rate
unique   the same, of a unique index
migrate  a migration at that rate
kill     a build whose leader is killed, and restarted at once
half     half of that rate
large    the same, beside 15 MB writes and reads and scans of the whole collection
flood    nothing but writes, from 3,000 sessions
"""

import argparse
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
from latency_plot import Report
from pinned_sets import Layout, Member, System, ask, pinned, running
from thread_times import ThreadTimes

ROOT = Path(__file__).resolve().parents[1]
MEMBERS = 5
WARM_UP_SECONDS = 5
TARGET_RATE = 360_000
JOBS = {"build": "index", "unique": "unique", "kill": "index", "migrate": "migrate"}
Process = subprocess.Popen[bytes]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("steps", nargs="+", choices=["peak", "hold", *JOBS, "half", "large", "flood"])
    add("--documents", type=int, default=10_000_000, help="invoices of 1 KB")
    add("--cores", type=int, default=5, help="for each member; the generator gets the rest")
    add("--shared-cores", type=int, default=0, help="further ones, which all members may use")
    add("--cache-gb", type=float, default=0, help="for each member; 0 for its default")
    add("--rate", type=int, help="operations a second, one in six a write")
    add("--multiplex", type=int, default=0, help="as for `underway bench`; stock drivers do not")
    add("--seconds", type=float, default=15, help="of other steps, or before their job")
    add("--hold-seconds", type=float, default=600)
    add("--underway", type=Path, default=ROOT / "build/underway", help="the members' binary")
    add("--generator", type=Path, help="its binary, if another")
    add("--threads", action="store_true", help="also print the cores used by each kind of thread")
    add("--scratch", type=Path, default=tempfile.gettempdir(), help="for the members' data")
    add("--port", type=int, default=27217, help="the first member's")
    add("--out", type=Path, default=ROOT / "build/peak", help="for the reports and logs")
    options = parser.parse_args()
    if options.rate is None and options.steps[0] != "peak":
        parser.error("give --rate, or begin with peak")
    if len(os.sched_getaffinity(0)) <= MEMBERS * options.cores + options.shared_cores:
        parser.error(f"{MEMBERS} members of {options.cores} cores leave none for the generator")
    return options


def period_text(period: Report) -> str:
    def latency(direction: str) -> str:
        own, worst = period[direction], period["worstTenSecondsP99Ms"][direction]
        return f"{direction} p50 {own['p50Ms']:.1f} p99 {own['p99Ms']:.1f} ({worst:.1f})"

    waits = f"pause {period['longestWritePauseMs']:.0f} lag {period['longestApplyLagMs']:.0f}"
    return f"{period['perSecond']:.0f}/s, {latency('read')}, {latency('write')}, {waits}"


def report_text(report: Report) -> str:
    """Times are in ms. In brackets is the p99 of the worst ten seconds."""
    text = period_text(report["before"])
    for job in report["jobs"]:
        text += f"; live {job['liveSeconds']:.1f} s, everywhere {job['everywhereSeconds']:.1f} s"
        text += f", backlog {job['peakBacklog']}: {period_text(job['during'])}"
        normal = job["normalP99Ms"]
        growth = [f"{job['during'][way]['p99Ms'] / normal[way]:.2f}x" for way in normal]
        text += f"; p99 {' and '.join(growth)} of {normal['read']:.1f} and {normal['write']:.1f}"
        if job["name"].startswith("migration"):
            text += f"; clean-up: {period_text(job['after'])}"
        pause = max(second["longestWritePauseMs"] for second in report["series"])
        text += f"; longest pause of all {pause:.0f}"
    counts = [f"{n} {report[n]}" for n in ("wrong", "failed", "retried", "unsent") if report[n]]
    return "; ".join([text, *counts, f"generator {report['generatorCores']:.1f} cores"])


def resident_mib(member: Member) -> int:
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) // 1024


def listens(member: Member) -> bool:
    host, port = member.address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


class Steps:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.rate = options.rate
        cores = sorted(os.sched_getaffinity(0))
        used = MEMBERS * options.cores
        shared = cores[used : used + options.shared_cores]
        slices = [cores[i : i + options.cores] + shared for i in range(0, used, options.cores)]
        self.layout = Layout(options.scratch, options.port, slices, options.cache_gb)
        self.generator_cores = cores[used + options.shared_cores :]

    def seconds(self, step: str) -> float:
        return float(self.options.hold_seconds if step == "hold" else self.options.seconds)

    def time_threads(
        self, step: str, members: list[Member], generator: Process, log: Path
    ) -> list[ThreadTimes]:
        """Of each member, within the seconds before any job."""
        while "Starting traffic" not in log.read_text() and generator.poll() is None:
            time.sleep(0.1)
        time.sleep(WARM_UP_SECONDS + 1)
        before = [ThreadTimes.read(member.process.pid) for member in members]
        time.sleep(max(self.seconds(step) - 1.5, 0.1))
        return [ThreadTimes.read(m.process.pid) - t for m, t in zip(members, before, strict=True)]

    def command(self, step: str, audit: bool) -> list[str]:
        options = self.options
        flags = {
            "--uri": self.layout.uri,
            "--documents": options.documents,
            "--threads": len(self.generator_cores),
            "--warm-up": WARM_UP_SECONDS,
            "--seconds": self.seconds(step),
            "--job": JOBS.get(step, "none"),
            "--after": {"kill": 15, "migrate": 10}.get(step, 0),
            "--sessions": 1024,
        }
        if options.multiplex:
            flags |= {"--multiplex": options.multiplex, "--sessions": 4096}
        if step == "flood":
            flags |= {"--write-share": 1, "--sessions": 3000}
        elif step != "peak":
            flags["--rate"] = self.rate // 2 if step in ("half", "large") else self.rate
        words = [
            str(options.generator or options.underway),
            "bench",
            "--json",
            "--reuse",
            "--balance",
        ]
        words += [f"{name}={value}" for name, value in flags.items()]
        return pinned(self.generator_cores, words + ([] if audit else ["--no-audit"]))

    def kill_leader(self, members: list[Member], generator: Process) -> str:
        leader = next(m for m in members if ask(m.address, {"hello": 1})["isWritablePrimary"])
        while not ask(leader.address, {"listJobs": 1})["jobs"] and generator.poll() is None:
            time.sleep(0.1)
        time.sleep(0.5)
        leader.kill()
        leader.start()
        began = time.monotonic()
        while generator.poll() is None:
            hello = ask(leader.address, {"hello": 1}) if listens(leader) else {}
            if hello.get("secondary") or hello.get("isWritablePrimary"):
                return f"; serves again after {time.monotonic() - began:.1f} s"
            time.sleep(0.05)
        return "; not serving again by the end"

    def send_large_requests(self, generator: Process) -> str:
        client: pymongo.MongoClient[dict[str, object]]
        document = {"bytes": os.urandom(15_000_000)}
        rounds = 0
        with pymongo.MongoClient(self.layout.uri) as client:
            while generator.poll() is None:
                rounds += 1
                client.bench.large.replace_one({"_id": 1}, document | {"n": rounds}, upsert=True)
                client.bench.large.find_one({"_id": 1})
                client.bench.invoices.count_documents({"note": "none"})
                time.sleep(2)
        return f"; {rounds} rounds of large requests"

    def term(self) -> int:
        return int(str(ask(self.layout.addresses[0], {"replSetGetStatus": 1})["term"]))

    def run_step(self, number: int, step: str, members: list[Member]) -> bool:
        """Every answer is checked, but only the last step ends with the slow audit."""
        path = self.options.out / f"{number}-{step}.json"
        command = self.command(step, audit=number == len(self.options.steps))
        term, note = self.term(), ""
        with path.open("w") as out, path.with_suffix(".log").open("w") as log:
            generator = subprocess.Popen(command, stdout=out, stderr=log)
        timer = ThreadPoolExecutor(1)
        timing = timer.submit(self.time_threads, step, members, generator, path.with_suffix(".log"))
        if step == "kill":
            note = self.kill_leader(members, generator)
        elif step == "large":
            note = self.send_large_requests(generator)
        generator.wait()
        if path.stat().st_size == 0:
            sys.exit(f"{step} failed: {path.with_suffix('.log').read_text()[-300:]}")
        report: Report = json.loads(path.read_text())
        if self.rate is None:
            self.rate = min(TARGET_RATE, int(0.8 * report["before"]["perSecond"]))
        note += f"; {self.term() - term} elections; {max(map(resident_mib, members))} MiB"
        times = sorted(timing.result(), key=ThreadTimes.cores)
        micros = 1e6 * sum(map(ThreadTimes.cores, times)) / report["before"]["perSecond"]
        print(f"{step}: {report_text(report)}{note}; {micros:.1f} µs an operation", flush=True)
        if self.options.threads:
            print(f"  busiest: {times[-1]}\n  median: {times[MEMBERS // 2]}", flush=True)
        return bool(report["ok"])

    def run(self) -> bool:
        options = self.options
        options.out.mkdir(parents=True, exist_ok=True)
        with running(System("Underway", options.underway), self.layout, options.out) as members:
            return all(self.run_step(i, step, members) for i, step in enumerate(options.steps, 1))


if __name__ == "__main__":
    sys.exit(0 if Steps(parse_arguments()).run() else "an answer or an audit was wrong")
