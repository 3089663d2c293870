"""Runs the steps of peak.py on one set."""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
from latency_plot import Report
from peak_results import Figures, figures_of, report_text
from pinned_sets import Layout, Member, ask, pinned
from thread_times import ThreadTimes

WARM_UP_SECONDS = 5
TARGET_RATE = 360_000
Process = subprocess.Popen[bytes]


def resident_mib(member: Member) -> int:
    status = Path(f"/proc/{member.process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) // 1024


class Steps:
    def __init__(
        self, options: argparse.Namespace, layout: Layout, generator_cores: list[int], out: Path
    ) -> None:
        self.options = options
        self.rate = options.rate
        self.layout = layout
        self.generator_cores = generator_cores
        self.out = out

    def ask(self, member: Member, command: str) -> dict[str, object]:
        return ask(self.layout.uri_of(member.address), {command: 1})

    def seconds(self, step: str) -> float:
        return float(self.options.hold_seconds if step == "hold" else self.options.seconds)

    def time_threads(
        self, step: str, members: list[Member], generator: Process, log: Path
    ) -> list[ThreadTimes]:
        """Of each member, after the warm-up."""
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
            "--job": "none",
            "--after": 0,
            "--sessions": 1024,
        }
        if options.multiplex:
            flags |= {"--multiplex": options.multiplex, "--sessions": 4096}
        if step == "flood":
            flags |= {"--write-share": 1, "--sessions": 3000}
        elif step != "peak":
            rate = self.rate // 2 if step in ("half", "large") else self.rate
            # Enough for writes to go on through a stall of over 30 ms.
            flags |= {"--rate": rate, "--sessions": min(4096, max(64, rate // 40))}
        words = [
            str(options.generator),
            "bench",
            "--json",
            "--reuse",
            "--balance",
        ]
        words += [f"{name}={value}" for name, value in flags.items()]
        return pinned(self.generator_cores, words + ([] if audit else ["--no-audit"]))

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

    def term(self, member: Member) -> int:
        return int(str(self.ask(member, "replSetGetStatus")["term"]))

    def run_step(self, number: int, step: str, members: list[Member]) -> Figures:
        """Every answer is checked, but only the last step ends with the slow audit."""
        if step == "transactions":
            return self.run_transactions()
        path = self.out / f"{number}-{step}.json"
        command = self.command(step, audit=number == len(self.options.steps))
        term, note = self.term(members[0]), ""
        with path.open("w") as out, path.with_suffix(".log").open("w") as log:
            generator = subprocess.Popen(command, stdout=out, stderr=log)
        timer = ThreadPoolExecutor(1)
        timing = timer.submit(self.time_threads, step, members, generator, path.with_suffix(".log"))
        if step == "large":
            note = self.send_large_requests(generator)
        generator.wait()
        if path.stat().st_size == 0:
            sys.exit(f"{step} failed: {path.with_suffix('.log').read_text()[-300:]}")
        report: Report = json.loads(path.read_text())
        if self.rate is None:
            self.rate = min(TARGET_RATE, int(0.8 * report["before"]["perSecond"]))
        note += f"; {self.term(members[0]) - term} elections; {max(map(resident_mib, members))} MiB"
        times = sorted(timing.result(), key=ThreadTimes.cores)
        micros = 1e6 * sum(map(ThreadTimes.cores, times)) / report["before"]["perSecond"]
        print(f"{step}: {report_text(report)}{note}; {micros:.1f} µs an operation", flush=True)
        if self.options.threads:
            print(f"  busiest: {times[-1]}\n  median: {times[len(times) // 2]}", flush=True)
        if not report["ok"]:
            sys.exit("\n".join(report["problems"]))
        return figures_of(report) | {"µs each": micros}

    def run_transactions(self) -> Figures:
        client: pymongo.MongoClient[dict[str, object]]
        with pymongo.MongoClient(self.layout.uri) as client:
            client.drop_database("issuing")
        command = [str(self.options.generator.with_name("transaction_bench"))]
        command += [f"--uri={self.layout.uri}", f"--seconds={self.options.seconds}"]
        result = subprocess.check_output(pinned(self.generator_cores, command), text=True)
        print(f"transactions: {result.strip()}", flush=True)
        return {"a second": float(result.split()[0])}
