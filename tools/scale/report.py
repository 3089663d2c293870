"""Summarises the records of machine.py: each member's peaks, and what each kill cost."""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, takewhile
from pathlib import Path
from typing import Any

Record = dict[str, Any]
PACE_SECONDS = 30
# A phase's share of a job's percent. Each is as much work as scanning every document.
PHASE_PERCENTS = (60, 30, 8)


def work(job: Record) -> float:
    """Done so far, in the unit of `docsRedone`."""
    percent, phases = job["percent"], 0.0
    for share in PHASE_PERCENTS:
        phases += min(max(percent, 0), share) / share
        percent -= share
    return phases * float(job["docsTotal"])


def with_job(records: list[Record], job_id: int) -> list[Record]:
    return [each for each in records if (each.get("job") or {}).get("id") == job_id]


def redone(before: list[Record], after: list[Record]) -> Record:
    """`before` ends with a kill during a job. Lost work is timed at the pace that preceded it.

    That overstates it while runs are rewritten, which adds little to `percent`. `secondsToRegain`
    is measured instead: from the first sample after the restart until `percent` rises again.
    """
    kill = before[-1]
    job = kill["job"]
    result = {key: job.get(key) for key in ("phase", "percent", "checkpointAgeSeconds")}
    # A later resume is from a copy of another member's store.
    samples = [r for r in with_job(after, job["id"]) if r["job"]["resumes"] == job["resumes"] + 1]
    passed = next((r for r in samples if r["job"]["percent"] > job["percent"]), None)
    if passed and job["phase"] != "verify":  # A comparison does not move `percent`.
        result["secondsToRegain"] = passed["time"] - samples[0]["time"]
    if resumed := [record["job"] for record in samples]:
        fall = max(0, work(job) - work(resumed[0]))  # A power cut also loses the count.
        result["docsRedone"] = round(resumed[-1]["docsRedone"] - job["docsRedone"] + fall)
        first = next(
            r for r in with_job(before, job["id"]) if r["time"] > kill["time"] - PACE_SECONDS
        )
        if (gained := work(job) - work(first["job"])) > 0:
            result["secondsRedone"] = result["docsRedone"] * (kill["time"] - first["time"]) / gained
    return result


def with_power_cuts(records: list[Record]) -> Iterator[Record]:
    """A start that follows no kill means that the member died just after its last sample."""
    last, killed = None, False
    for record in records:
        if record["event"] == "start":
            if last and not killed:
                yield last | {"event": "kill"}
            last, killed = None, False
        elif record["event"] == "kill":
            killed = True  # A sample that was under way may still follow.
        elif record["event"] == "sample":
            last = record
        yield record


def kills(records: list[Record]) -> Iterator[Record]:
    for i, kill in enumerate(records):
        if kill["event"] == "kill":
            after = list(takewhile(lambda each: each["event"] != "kill", records[i + 1 :]))
            restart = next((each["seconds"] for each in after if each["event"] == "serving"), None)
            row = {"time": int(kill["time"]), "role": kill["role"], "secondsToServe": restart}
            yield row | (redone(records[: i + 1], after) if kill["job"] else {})


def peaks(samples: list[Record]) -> Record:
    row = {"seconds": samples[-1]["time"] - samples[0]["time"]}
    for key in ("memoryMiB", "storeMiB", "logMiB", "openFiles", "threads"):
        row[key] = max(sample[key] for sample in samples)
    used = sum(
        b["cpuSeconds"] - a["cpuSeconds"] for a, b in pairwise(samples) if a["pid"] == b["pid"]
    )
    return row | {"cores": used / max(row["seconds"], 1), "firstStoreMiB": samples[0]["storeMiB"]}


def checkpoint_ages(states: list[Record]) -> Iterator[float]:
    """Whenever the job advanced: how far back a crash just then would have gone."""
    for before, after in pairwise(states):
        if after["percent"] > before["percent"] and not before.get("note"):
            yield after.get("checkpointAgeSeconds") or 0


def jobs(samples: list[Record]) -> Iterator[Record]:
    for job_id in sorted({sample["job"]["id"] for sample in samples if sample["job"]}):
        during = with_job(samples, job_id)
        states = [sample["job"] for sample in during]
        yield {
            "job": job_id,
            "kind": states[0]["kind"],
            **peaks(during),
            "backlog": max(state["backlog"] for state in states),
            "oldestCheckpointSeconds": max(checkpoint_ages(states), default=0),
            "largestFallPercent": max(
                [0, *(a["percent"] - b["percent"] for a, b in pairwise(states))]
            ),
        }


def show(member: str, what: str, row: Record) -> None:
    cells = (f"{k}={round(v, 2) if isinstance(v, float) else v}" for k, v in row.items())
    print(member, what, *cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="PORT.jsonl, from any machines")
    parser.add_argument("--since", type=float, default=0, help="seconds since 1970")
    parser.add_argument("--until", type=float, default=float("inf"))
    options = parser.parse_args()
    members = defaultdict(list)
    for file in options.files:
        for record in map(json.loads, file.read_text().splitlines()):
            if options.since <= record["time"] <= options.until:
                members[record["member"]].append(record)
    for member, records in members.items():
        if samples := [record for record in records if record["event"] == "sample"]:
            show(member, "all", peaks(samples))
        for row in jobs(samples):
            show(member, "job", row)
        for row in kills(list(with_power_cuts(records))):
            show(member, "kill", row)


if __name__ == "__main__":
    main()
