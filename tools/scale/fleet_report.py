"""Totals for a fleet: of the generators' reports (*.json) and the members' records (*.jsonl)."""

import argparse
import json
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from report import Record, peaks, show


def spread(name: str, values: Iterable[float]) -> None:
    if ordered := sorted(values):
        row = {"least": ordered[0], "median": statistics.median(ordered), "most": ordered[-1]}
        show("fleet", name, {key: f"{value:.4g}" for key, value in row.items()})


def traffic(reports: list[Record]) -> None:
    counts = ("ok", "checked", "checkedByStatus", "wrong", "failed", "retried", "unsent")
    totals = {key: sum(report[key] for report in reports) for key in counts}
    show("fleet", "traffic", {"sets": len(reports), **totals})
    spread("loadSeconds", (report["loadSeconds"] for report in reports if "loadSeconds" in report))
    spread("generatorCores", (report["generatorCores"] for report in reports))
    periods = [report["before"] for report in reports]
    for key in ("seconds", "perSecond", "longestWritePauseMs"):
        spread(key, (period[key] for period in periods))
    for direction in ("read", "write"):
        for key in ("p50Ms", "p99Ms"):
            spread(f"{direction}.{key}", (period[direction][key] for period in periods))
    audits = [audit for report in reports for audit in report["audit"]]
    show("fleet", "audits", {"members": len(audits), "ok": sum(audit["ok"] for audit in audits)})
    show("fleet", "valid", Counter(name for audit in audits for name in audit["validIndexes"]))
    for report in reports:
        for problem in report["problems"]:
            print("PROBLEM:", problem)


def members(histories: list[list[Record]]) -> None:
    records = [record for history in histories for record in history]
    faults = [record for record in records if record["event"] in ("kill", "pause", "wipe")]
    show("fleet", "faults", Counter(fault["event"] for fault in faults))
    show("fleet", "ofLeaders", Counter(f["event"] for f in faults if f.get("role") == "leader"))
    show("fleet", "duringJobs", Counter(f["event"] for f in faults if f.get("job")))
    spread("secondsToServe", (each["seconds"] for each in records if each["event"] == "serving"))
    sampled = ([each for each in history if each["event"] == "sample"] for history in histories)
    rows = [peaks(samples) for samples in sampled if samples]
    show("fleet", "sampled", {"members": len(rows)})
    for key in ("memoryMiB", "storeMiB", "logMiB", "openFiles", "threads", "cores"):
        spread(key, (row[key] for row in rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--since", type=float, default=0, help="for records; seconds since 1970")
    parser.add_argument("--until", type=float, default=float("inf"))
    options = parser.parse_args()
    reports, histories = [], []
    for file in options.files:
        if file.suffix == ".jsonl":
            records = map(json.loads, file.read_text().splitlines())
            histories.append([r for r in records if options.since <= r["time"] <= options.until])
        elif "checked" in (report := json.loads(file.read_text() or "{}")):
            reports.append(report)
        else:
            print(f"PROBLEM: {file} has no traffic:", report.get("error", "it is empty"))
    if reports:
        traffic(reports)
    if histories:
        members(histories)


if __name__ == "__main__":
    main()
