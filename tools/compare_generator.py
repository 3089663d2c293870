"""A generator's part in a comparison on separate machines.

The first generator loads, warms and builds alone, so that one report holds every latency. All of
them share the peak. Deletes balance inserts, so every system keeps the same number of invoices.
"""

import argparse
import json
import math
import os
import time
from typing import Any

import pymongo
from compare import run_bench
from compare_tables import Run, build_table
from compare_turns import Client, Turn, end, meet
from latency_plot import Report
from pinned_sets import await_healthy, initiate, warm

ALREADY_INITIALIZED = 23
MOST_LATE_SECONDS = 1


def combined(parts: list[Report]) -> Report:
    """The generators' whole throughput, and the worst p99 that one of them saw."""
    periods = [part["before"] for part in parts]
    total = {way: {"p99Ms": max(own[way]["p99Ms"] for own in periods)} for way in ("read", "write")}
    total["perSecond"] = sum(own["perSecond"] for own in periods)
    return {"before": total, "parts": parts}


class Generator:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.first = options.part == 0
        self.rates = dict(zip(options.cores, options.rates or [], strict=False))
        self.preparation: dict[tuple[str, int], float] = {}  # Seconds, by system and cores.
        self.runs: dict[int, dict[str, list[Run]]] = {cores: {} for cores in options.cores}

    def bench(self, turn: Turn, step: str, *flags: object) -> Report:
        options = self.options
        flags = ("--balance", *flags)
        cores = sorted(os.sched_getaffinity(0))
        return run_bench(
            options, turn.layout, cores, f"{turn.label}-{step}", options.documents, flags
        )

    def meet(self, client: Client, turn: Turn, step: str, value: object = None) -> list[Any]:
        return meet(client, turn.key(step), self.options.part, self.options.generators, value)

    def flat_out(self, client: Client, turn: Turn, name: str, sessions: int) -> Report:
        """Each generator first reads the collection back. If one is late for that, all repeat."""
        options, setting = self.options, (turn.system.name, turn.cores)
        if setting not in self.preparation:
            self.meet(client, turn, "rehearsal")
            began = time.monotonic()
            self.bench(turn, "rehearsal", "--load-only")
            self.preparation[setting] = time.monotonic() - began
        for attempt in range(3):
            step = f"{name}{sessions}-{attempt}"
            ready = time.time() + 1.2 * self.preparation[setting] + 2
            start = math.ceil(max(self.meet(client, turn, step, ready)))
            flags = [f"--parts={options.generators}", f"--part={options.part}", "--no-audit"]
            flags += [f"--sessions={sessions // options.generators}", f"--start-at={start}"]
            own = self.bench(turn, step, "--job=none", *flags)
            parts = self.meet(client, turn, f"{step}-report", own)
            late = max(part["startedAtMs"] for part in parts) / 1000 - start
            if late <= MOST_LATE_SECONDS:
                return combined(parts)
            self.preparation[setting] += late
        raise SystemExit("the generators could not start together")

    def peak(self, client: Client, turn: Turn, step: str) -> Report:
        tries = [self.flat_out(client, turn, step, sessions) for sessions in self.options.sessions]
        best = max(tries, key=lambda report: float(report["before"]["perSecond"]))
        (self.options.out / f"{turn.label}-{step}.json").write_text(json.dumps(tries))
        return best

    def measure(self, client: Client, turn: Turn) -> None:
        if self.first:
            warm(turn.layout)
        if turn.cores not in self.rates:  # MongoDB's turn comes first.
            self.rates[turn.cores] = self.peak(client, turn, "rate")["before"]["perSecond"] // 2
        build = {}
        if self.first:
            flags = [f"--rate={self.rates[turn.cores]}", "--job=index", "--after=5"]
            # The audit is slow, so only each system's very last build ends with it.
            last = (turn.cores, turn.run) == (self.options.cores[-1], self.options.runs)
            flags += [] if last else ["--no-audit"]
            build = self.bench(turn, "build", "--sessions=1024", *flags)
        run = Run(build, self.peak(client, turn, "peak"))
        self.runs[turn.cores].setdefault(turn.system.name, []).append(run)

    def take(self, turn: Turn) -> None:
        if self.first and turn.system.is_mongodb:
            try:
                initiate(turn.layout)
            except pymongo.errors.OperationFailure as error:
                if error.code != ALREADY_INITIALIZED:
                    raise
        if self.first:
            await_healthy(turn.layout.addresses)
        with turn.connect() as client:
            self.meet(client, turn, "start")
            if self.first:
                print(f"{turn.label}: the leader is {client.primary}", flush=True)
            if turn.run > 0:
                self.measure(client, turn)
            elif self.first:
                self.bench(turn, "load", "--load-only")
            self.meet(client, turn, "done")
            if self.first:
                end(client, turn)

    def run(self, turns: list[Turn]) -> None:
        for turn in turns:
            self.take(turn)
        for cores, runs in self.runs.items():
            if self.first and runs:
                table = build_table(runs, self.options.out / f"latency-{cores}cores.svg")
                (self.options.out / f"table-{cores}cores.md").write_text(table)
                print(f"{cores} cores a member, {table}")
