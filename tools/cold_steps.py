"""Runs the steps of cold.py on one member."""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

import pymongo
from cold_meter import Meter, Usage, evicting
from latency_plot import Report
from peak_results import Figures, figures_of, report_text
from pinned_sets import Layout, pinned

Flags = dict[str, object]
BY_ID: Flags = {"--write-share": 0, "--by-id-share": 1}
FLAT_OUT: dict[str, Flags] = {
    "read": BY_ID | {"--pick-from": 1},
    "reads": {"--write-share": 0},
    "writes": {},
    "half": {"--write-share": 0.5},
}
AT_A_RATE: dict[str, Flags] = {
    "hold": {},
    "build": {"--job": "index"},
    "unique": {"--job": "unique"},
    "rows": {"--job": "index", "--index-key": '{"note": 1}'},
    "migrate": {"--job": "migrate"},
}
STEPS = [*FLAT_OUT, "steady", "beside", *AT_A_RATE]
WRITE_SHARE = 0.95  # At a rate. The few reads are there for their latency.
# At a rate, writes get half of the sessions. Those must not run out before writes take this long.
LONGEST_WRITE_SECONDS = 0.025
HOT_DOCUMENTS = 10_000
POLL_SECONDS = 0.05


class Generator:
    """Its traffic has begun once it is made."""

    def __init__(self, command: list[str], path: Path) -> None:
        self.path = path
        self.log = path.with_suffix(".log")
        self.rate_file = path.with_suffix(".rate")
        self.rate_file.write_text("")
        with path.open("w") as out, self.log.open("w") as log:
            command = [*command, f"--rate-file={self.rate_file}"]
            self.process = subprocess.Popen(command, stdout=out, stderr=log)
        while "Starting traffic" not in self.log.read_text() and self.process.poll() is None:
            time.sleep(POLL_SECONDS)

    def has_traffic(self) -> bool:
        return self.process.poll() is None and "Comparing" not in self.log.read_text()

    def report(self) -> Report:
        if self.process.wait() != 0:
            raise RuntimeError(f"the generator failed: see {self.path} and {self.log}")
        report: Report = json.loads(self.path.read_text())
        return report


def costs(used: Usage) -> Figures:
    counts = used.counts
    operations = max(counts["queries_total"] + counts["applied_writes_total"], 1)
    return {
        "µs each": 1e6 * counts["processor"] / operations,
        "disk reads each": counts["table_reads_total"] / operations,
        "of which direct": counts.get("direct_reads_total", 0) / operations,
        "bytes read each": counts["read_bytes"] / operations,
    }


class Steps:
    def __init__(
        self, options: argparse.Namespace, layout: Layout, meter: Meter, data: Path, out: Path
    ) -> None:
        self.options = options
        self.layout = layout
        self.meter = meter
        self.data = data
        self.out = out

    def start(self, number: int, name: str, own: Flags) -> Generator:
        options = self.options
        cores = sorted(os.sched_getaffinity(0))[options.cores :]
        flags: Flags = {
            "--uri": self.layout.uri,
            "--documents": options.documents,
            "--threads": min(len(cores), 4),
            "--sessions": options.sessions,
            "--warm-up": options.warm_up,
            "--seconds": options.seconds,
            "--request-seed": number,
            "--write-share": 1,
            "--job": "none",
            "--after": 0,
        }
        words = [str(options.generator), "bench", "--json", "--reuse", "--balance"]
        words += [f"{flag}={value}" for flag, value in (flags | own).items()]
        words += [] if options.audit and number == len(options.steps) else ["--no-audit"]
        return Generator(pinned(cores, words), self.out / f"{number}-{name}.json")

    def cold(self) -> contextlib.AbstractContextManager[None]:
        left = self.options.warm or self.options.memory_mb
        return contextlib.nullcontext() if left else evicting(self.data)

    def run_step(self, number: int, step: str) -> Figures:
        figures = self.run_beside(number) if step == "beside" else self.run_traffic(number, step)
        print(f"{step}: " + "; ".join(f"{k} {v:,.2f}" for k, v in figures.items()), flush=True)
        return figures

    def run_traffic(self, number: int, step: str) -> Figures:
        rate = round(self.options.rate / WRITE_SHARE)
        at_rate = AT_A_RATE.get(step, {}) | {"--rate": rate, "--write-share": WRITE_SHARE}
        at_rate["--sessions"] = max(self.options.sessions, round(2 * rate * LONGEST_WRITE_SECONDS))
        if step == "steady":
            at_rate = FLAT_OUT["read"] | {"--rate": self.options.rate}
        generator = self.start(number, step, FLAT_OUT.get(step, at_rate))
        first = self.meter.read()
        with self.cold():
            time.sleep(self.options.warm_up)
            warm = self.meter.read()
            time.sleep(self.options.seconds)
            last = self.meter.read()
            of_job = self.watch_job(generator, last) if "--job" in at_rate else {}
        report = generator.report()
        print(f"{step}: {report_text(report)}\n{step}: {(last - warm).threads}")
        figures = figures_of(report) | (of_job or costs(last - warm))
        if not of_job and report["before"]["write"]["perSecond"]:
            self.meter.await_idle()
            whole = (self.meter.read() - first).counts
            writes = whole["applied_writes_total"]
            # Not write_bytes, which counts a whole folio each time that the log dirties it.
            figures["bytes for each write"] = whole["wchar"] / writes
            figures["of which log"] = whole["log_written_bytes_total"] / writes
            figures["slowest second"] = min(each["perSecond"] for each in report["series"])
            figures["debt at the end, GB"] = last.counts["pending_compaction_bytes"] / 1e9
        return figures

    def watch_job(self, generator: Generator, before: Usage) -> Figures:
        phases: Counter[str] = Counter()
        client: pymongo.MongoClient[dict[str, Any]]
        with pymongo.MongoClient(self.layout.uri) as client:
            while generator.has_traffic():
                jobs = client.admin.command("listJobs")["jobs"]
                phases.update(job.get("phase", "") for job in jobs)
                time.sleep(POLL_SECONDS)
        used = self.meter.read() - before
        return {
            "draining, %": 100 * phases["drain"] / max(phases.total(), 1),
            "read, MB/s": used.counts["read_bytes"] / used.threads.elapsed / 1e6,
        }

    def run_beside(self, number: int) -> Figures:
        options = self.options
        half = int(options.seconds)
        rate = options.rate // 3
        cold = self.start(number, "cold", FLAT_OUT["read"] | {"--rate": 10, "--seconds": 86400})
        newest = {"--pick-from": min(1, HOT_DOCUMENTS / options.documents), "--seconds": 2 * half}
        hot = self.start(number, "hot", BY_ID | newest | {"--rate": rate})
        with self.cold():
            time.sleep(options.warm_up + half)
            cold.rate_file.write_text(str(rate))
            series = hot.report()["series"][int(options.warm_up) :]
        cold.rate_file.write_text("stop")
        cold.report()
        p99s = [second["read"]["p99Ms"] for second in series]
        alone, beside = statistics.median(p99s[:half]), statistics.median(p99s[half:])
        return {"hot p99 alone, ms": alone, "hot p99 beside cold, ms": beside}
