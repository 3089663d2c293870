"""A generator's part in a comparison on separate machines.

The first generator loads, warms and builds alone, so that one report holds every latency. All of
them share the peak. Deletes balance inserts, so every system keeps the same number of invoices.
A generator on a member's machine reads only from that member, which spares a slow network.
"""

import argparse
import json
import math
import os
import statistics
import time
from typing import Any

import pymongo
from compare import run_bench
from compare_tables import Run, build_table
from compare_turns import Client, Turn, end, meet
from latency_plot import Report
from pinned_sets import await_healthy, initiate, warm

ALREADY_INITIALIZED = 23
CORES_BESIDE_A_MEMBER = 3  # The last ones, since members take the first.


def combined(parts: list[Report], warm_up: float) -> Report:
    """The throughput while every generator ran, past the warm-up; and the worst p99 of any."""
    starts = [part["startedAtMs"] / 1000 for part in parts]
    first = max(starts) + warm_up
    last = min(starts) + warm_up + parts[0]["before"]["seconds"]
    if last - first < parts[0]["before"]["seconds"] / 3:
        raise SystemExit("the generators did not start together")

    def rate(part: Report, start: float) -> float:
        seconds = part["series"][math.ceil(first - start) : math.floor(last - start)]
        return statistics.fmean(second["perSecond"] for second in seconds)

    total: Report = {"seconds": last - first, "perSecond": sum(map(rate, parts, starts))}
    for way in ("read", "write"):
        total[way] = {"p99Ms": max(part["before"][way]["p99Ms"] for part in parts)}
    return {"before": total, "parts": parts}


class Generator:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.first = options.part == 0
        self.rates = dict(zip(options.cores, options.rates or [], strict=False))
        # By system and cores: how long a read-back takes, and the sessions still worth trying.
        self.preparation: dict[tuple[str, int], float] = {}
        self.sessions: dict[tuple[str, int], list[int]] = {}
        self.runs: dict[int, dict[str, list[Run]]] = {cores: {} for cores in options.cores}

    def bench(self, turn: Turn, step: str, *flags: object) -> Report:
        options = self.options
        flags = ("--balance", *flags)
        cores = sorted(os.sched_getaffinity(0))
        if options.host:
            cores = cores[-CORES_BESIDE_A_MEMBER:]
            flags += (f"--read-from={options.host}:{turn.layout.first_port}",)
        return run_bench(
            options, turn.layout, cores, f"{turn.label}-{step}", options.documents, flags
        )

    def meet(self, client: Client, turn: Turn, step: str, value: object = None) -> list[Any]:
        return meet(client, turn.key(step), self.options.part, self.options.generators, value)

    def flat_out(self, client: Client, turn: Turn, sessions: int) -> Report:
        """Each generator first reads the collection back, so the start allows for that."""
        options, setting = self.options, (turn.system.name, turn.cores)
        if setting not in self.preparation:
            self.meet(client, turn, "rehearsal")
            began = time.monotonic()
            self.bench(turn, "rehearsal", "--load-only")
            self.preparation[setting] = time.monotonic() - began
        step = f"peak{sessions}"
        ready = time.time() + 1.25 * self.preparation[setting] + 3
        start = math.ceil(max(self.meet(client, turn, step, ready)))
        flags = [f"--parts={options.generators}", f"--part={options.part}", "--no-audit"]
        flags += [f"--sessions={sessions // options.generators}", f"--start-at={start}"]
        own = self.bench(turn, step, "--job=none", *flags)
        return combined(self.meet(client, turn, f"{step}-report", own), options.warm_up)

    def peak(self, client: Client, turn: Turn) -> Report:
        """Later turns use the number of sessions that did best in the first."""
        setting = (turn.system.name, turn.cores)
        counts = self.sessions.get(setting, self.options.sessions)
        tries = {sessions: self.flat_out(client, turn, sessions) for sessions in counts}
        best = max(tries, key=lambda sessions: float(tries[sessions]["before"]["perSecond"]))
        self.sessions[setting] = [best]
        (self.options.out / f"{turn.label}-peak.json").write_text(json.dumps(tries))
        return tries[best]

    def build(self, turn: Turn) -> Report:
        if not self.first:
            return {}
        flags = [f"--rate={self.rates[turn.cores]}", "--job=index", "--after=5", "--sessions=1024"]
        # The audit is slow, so only Underway's very last build ends with it.
        last = ("Underway", self.options.cores[-1], self.options.runs)
        flags += [] if (turn.system.name, turn.cores, turn.run) == last else ["--no-audit"]
        return self.bench(turn, "build", *flags)

    def measure(self, client: Client, turn: Turn) -> None:
        if self.first:
            warm(turn.layout, self.options.documents)
        if self.options.no_peak:
            run = Run(self.build(turn), {})
        elif turn.cores in self.rates:
            run = Run(self.build(turn), self.peak(client, turn))
        else:  # MongoDB's first turn, which sets the rate.
            peak = self.peak(client, turn)
            self.rates[turn.cores] = peak["before"]["perSecond"] // 2
            run = Run(self.build(turn), peak)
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
                await_healthy(turn.layout.addresses)  # A turn that lost a member does not count.
                end(client, turn)

    def run(self, turns: list[Turn]) -> None:
        for turn in turns:
            self.take(turn)
        for cores, runs in self.runs.items():
            if self.first and runs:
                table = build_table(runs, self.options.out / f"latency-{cores}cores.svg")
                (self.options.out / f"table-{cores}cores.md").write_text(table)
                print(f"{cores} cores a member, {table}")
