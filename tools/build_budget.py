"""Measures, from outside the process, a build's memory and the work that a crash makes it redo.

Memory is the peak rise of the member's resident set, from /proc, after a build of one document.
For redone work the build is slowed, and the member is killed in each phase just before a
checkpoint is due. The progress shown stands still until the lost work is redone, so the time from
the restart until it moves bounds the loss. In the scan, the bytes that the process read meanwhile
are a second measure.
"""

import argparse
import dataclasses
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pymongo
from pinned_sets import Layout, System, await_healthy

ROOT = Path(__file__).resolve().parents[1]
INDEX = {"name": "due", "key": {"firm": 1, "status": 1, "due": 1}}
MAX_REDONE_SECONDS = 10
MIB = 1 << 20

Job = dict[str, Any]


class Member:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.layout = Layout(directory, options.port, [[]], cache_gb=0)
        self.system = System("Underway", options.underway)
        self.client: pymongo.MongoClient[Job] = pymongo.MongoClient(self.layout.uri)
        self.database = self.client.bench

    def start(self, memory_mb: int, cache_mb: int = 16) -> None:
        layout = dataclasses.replace(self.layout, cache_gb=cache_mb / 1024)
        command = self.system.command(layout, layout.addresses[0], layout.scratch)
        command += [f"--job-memory-mb={memory_mb}", "--log-retention-mb=64"]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        await_healthy(self.layout.addresses)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def proc(self, file: str, field: str) -> int:
        text = Path(f"/proc/{self.process.pid}/{file}").read_text()
        return int(re.findall(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[0])

    def build(self, rate: int) -> int:
        if INDEX["name"] in self.database.invoices.index_information():
            self.database.invoices.drop_index(str(INDEX["name"]))
        options = {"indexes": [INDEX], "docsPerSecond": rate, "wait": False}
        return int(self.database.command({"createIndexes": "invoices", **options})["jobId"])

    def migrate(self, rate: int) -> int:
        options = {"to": 2, "clusterBy": "firm", "docsPerSecond": rate}
        return int(self.database.command({"migrate": "invoices", **options})["jobId"])

    def limit(self, job: int, rate: int) -> None:
        self.client.admin.command("controlJob", job, action="limit", docsPerSecond=rate)

    def wait(self, condition: Callable[[Job], bool]) -> Job:
        while not condition(job := self.client.admin.command("listJobs", all=True)["jobs"][-1]):
            if job["phase"] in ("done", "aborted"):
                sys.exit(f"the build ended too soon: {job}")
            time.sleep(0.02)
        return dict(job)

    def finish(self) -> None:
        self.wait(lambda job: job["phase"] == "done")


def measure_memory(member: Member, memory_mb: int) -> bool:
    member.start(memory_mb)
    # The allocator keeps a few MiB for each thread that has ever run, whatever the build's size.
    member.database.tiny.insert_one({})
    member.database.tiny.create_index("firm")
    member.database.tiny.drop()
    before = member.proc("status", "VmRSS")
    Path(f"/proc/{member.process.pid}/clear_refs").write_text("5")  # Resets the peak.
    began = time.monotonic()
    member.build(rate=0)
    member.finish()
    rise = (member.proc("status", "VmHWM") - before) * 1024 / MIB
    seconds = time.monotonic() - began
    print(f"budget {memory_mb} MiB: resident memory rose by {rise:.0f} MiB; {seconds:.1f} s")
    member.database.invoices.drop_index(str(INDEX["name"]))
    member.process.terminate()
    member.process.wait()
    return rise <= memory_mb


def crash(member: Member, phase: str, percent: float) -> bool:
    member.wait(lambda job: job["percent"] >= percent)
    read, began = member.proc("io", "rchar"), time.monotonic()
    time.sleep(4)
    read_rate = (member.proc("io", "rchar") - read) / (time.monotonic() - began)
    before = member.wait(lambda job: job.get("checkpointAgeSeconds", 0) > 2.8)
    member.kill()
    began = time.monotonic()
    member.start(512)
    after = member.wait(lambda job: job["percent"] > before["percent"] + 0.1)
    seconds = time.monotonic() - began
    line = f"killed in {before['phase']} at {before['percent']:.1f}%: "
    line += f"past that point {seconds:.1f} s after the restart"
    if phase == "scan":  # Later phases read too little to tell from the start-up's own reads.
        line += f", having read {member.proc('io', 'rchar') / read_rate:.1f} s' worth"
    print(f"{line}; it counts {after['docsRedone'] - before['docsRedone']} documents redone")
    return bool(before["phase"] == after["phase"] == phase and seconds <= MAX_REDONE_SECONDS)


def measure_redone(member: Member, documents: int, migrate: bool) -> bool:
    member.start(512)
    began = time.monotonic()
    job = (member.migrate if migrate else member.build)(documents // 60)
    ok = crash(member, "scan", 30)
    ok &= crash(member, "merge", 65)
    # These writes leave the drain at least 20 seconds' work.
    changed = documents // 100
    member.database.invoices.update_many(
        {"_id": {"$lte": changed}}, {"$set": {"status": "new"}}, comment="runAsJob"
    )
    member.wait(lambda job: job["percent"] > 89)
    member.limit(job, documents // 300)
    member.wait(lambda job: job["percent"] > 89.95)
    member.limit(job, changed // 20)
    ok &= crash(member, "drain", 92)
    member.limit(job, 0)
    member.finish()
    seconds = time.monotonic() - began
    valid = bool(member.database.command("validate", "invoices")["valid"])
    print(f"the slowed job took {seconds:.0f} s, and is {'valid' if valid else 'NOT VALID'}")
    return ok and valid


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--documents", type=int, default=10_000_000, help="invoices of 1 KB")
    parser.add_argument("--underway", type=Path, default=ROOT / "build/underway")
    parser.add_argument("--scratch", type=Path, help="for the member's data")
    parser.add_argument("--port", type=int, default=27217)
    parser.add_argument("--memory-only", action="store_true", help="skip the slowed build")
    parser.add_argument("--migrate", action="store_true", help="only crash a slowed migration")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as directory:
        member = Member(options, Path(directory))
        try:
            member.start(512, cache_mb=1024)
            load = ["bench", "--load-only", "--collection=bench.invoices"]
            load += [f"--uri={member.layout.uri}", f"--documents={options.documents}"]
            subprocess.run([options.underway, *load], check=True)
            member.process.terminate()
            member.process.wait()
            ok = options.migrate or all([measure_memory(member, 512), measure_memory(member, 32)])
            return (
                options.memory_only or measure_redone(member, options.documents, options.migrate)
            ) and ok
        finally:
            member.kill()


if __name__ == "__main__":
    sys.exit(0 if main() else "a limit was passed")
