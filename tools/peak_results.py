"""What peak.py prints: a line for each step, and a table of all runs."""

import statistics
from collections import defaultdict

from latency_plot import Report

Figures = dict[str, float]
WAYS = ("read", "write")


def period_text(period: Report) -> str:
    def latency(direction: str) -> str:
        own, worst = period[direction], period["worstTenSecondsP99Ms"][direction]
        text = f"{direction} p50 {own['p50Ms']:.1f} p99 {own['p99Ms']:.1f} ({worst:.1f})"
        wait = f" session wait {own['sessionWaitP99Ms']:.1f}" if own["sessionWaitP99Ms"] else ""
        return f"{text} p99.9 {own['p999Ms']:.1f}{wait}"

    waits = f"pause {period['longestWritePauseMs']:.0f} lag {period['longestApplyLagMs']:.0f}"
    waits += f" delay {period['generatorDelayP99Ms']:.1f}"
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
    stolen = report["before"]["stolenCores"]
    generator = f"generator {report['generatorCores']:.1f} cores"
    return "; ".join([text, *counts, generator, f"{stolen:.2f} cores stolen"])


def figures_of(report: Report) -> Figures:
    before = report["before"]
    if report["jobs"]:
        (job,) = report["jobs"]
        pause = max(job[period]["longestWritePauseMs"] for period in ("during", "after"))
        figures = {"live, s": job["liveSeconds"], "pause, ms": pause}
        for way in WAYS:
            figures[f"{way} p99, ms"] = p99 = job["during"][way]["p99Ms"]
            figures[f"{way} p99 / normal"] = p99 / job["normalP99Ms"][way]
    else:
        figures = {"a second": before["perSecond"]}
        for way in filter(lambda way: before[way]["perSecond"], WAYS):
            figures[f"{way} p99, ms"] = before[way]["p99Ms"]
            figures[f"{way} p99.9, ms"] = before[way]["p999Ms"]
    return figures | {"stolen cores": before["stolenCores"]}


class Summary:
    """Each figure's median and range, for each step and each kind of set."""

    def __init__(self) -> None:
        self.values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))

    def add(self, name: str, step: str, figures: Figures) -> None:
        for figure, value in figures.items():
            self.values[f"{step}: {figure}"][name].append(value)

    def __str__(self) -> str:
        def number(value: float) -> str:
            return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

        def cell(values: list[float]) -> str:
            spread = f" ({number(min(values))}-{number(max(values))})" if len(values) > 1 else ""
            return number(statistics.median(values)) + spread

        names = list(next(iter(self.values.values())))
        rows = [["", *names], ["---"] * (1 + len(names))]
        rows += [[row, *map(cell, cells.values())] for row, cells in self.values.items()]
        return "\n".join(f"| {' | '.join(row)} |" for row in rows)
