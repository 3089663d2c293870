"""Summarises the --progress-file of `underway bench`: a line for each rate that was offered."""

import argparse
import json
import statistics
from itertools import groupby
from pathlib import Path

from report import Record, show


def stretch(lines: list[Record]) -> Record:
    seconds = sum(line["seconds"] for line in lines)
    return {
        "until": lines[-1]["endedAtMs"] // 1000,
        "seconds": round(seconds),
        "served": round(sum(line["perSecond"] * line["seconds"] for line in lines) / seconds),
        "medianReadP99Ms": statistics.median(line["read"]["p99Ms"] for line in lines),
        "medianWriteP99Ms": statistics.median(line["write"]["p99Ms"] for line in lines),
        "shareBehindASecond": statistics.mean(line["behindMs"] > 1000 for line in lines),
        **{key: max(line[key] for line in lines) for key in ("behindMs", "longestWritePauseMs")},
        **{key: lines[-1][key] for key in ("checked", "wrong", "failed", "unsent")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--since", type=float, default=0, help="seconds since 1970")
    parser.add_argument("--until", type=float, default=float("inf"))
    options = parser.parse_args()
    lines = [
        line
        for line in map(json.loads, options.file.read_text().splitlines())
        if options.since <= line["endedAtMs"] / 1000 <= options.until and line["seconds"] > 0
    ]
    for rate, group in groupby(lines, lambda line: line["offeredPerSecond"]):
        show(options.file.stem, f"offered={rate:.0f}" if rate else "flat-out", stretch(list(group)))


if __name__ == "__main__":
    main()
