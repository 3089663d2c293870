"""Draws p99 latency through a build, from `underway bench --json` reports, as SVG."""

import argparse
import html
import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

WIDTH, LEFT, RIGHT, TOP, PANEL, GAP = 820, 60, 20, 60, 190, 50
COLORS = ("#c2571a", "#1f6fb2", "#6b6b6b", "#2e8b57")


@dataclass(frozen=True)
class Axes:
    """Seconds since the build began, against milliseconds in whole decades."""

    top: float
    first: float
    last: float
    low: int
    high: int

    def x(self, seconds: float) -> float:
        return LEFT + (WIDTH - LEFT - RIGHT) * (seconds - self.first) / (self.last - self.first)

    def y(self, millis: float) -> float:
        return self.top + PANEL * (self.high - math.log10(millis)) / (self.high - self.low)


def text(x: float, y: float, words: str, anchor: str = "start", color: str = "#222") -> str:
    place = f'x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}"'
    return f'<text {place} fill="{color}">{html.escape(words)}</text>'


def points(report: Report, direction: str) -> list[tuple[float, float]]:
    start = report["jobs"][0]["startSecond"]
    latencies = (second[direction]["p99Ms"] for second in report["series"])
    return [(i + 0.5 - start, p99) for i, p99 in enumerate(latencies) if p99 > 0]


def grid(axes: Axes) -> list[str]:
    parts = []
    for decade in range(axes.low, axes.high + 1):
        y = axes.y(10.0**decade)
        parts.append(f'<path d="M{LEFT} {y:.1f}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 6, y + 4, f"{10.0**decade:g}", "end"))
    step = 5 * math.ceil((axes.last - axes.first) / 60)
    for second in range(step * math.ceil(axes.first / step), int(axes.last) + 1, step):
        parts.append(text(axes.x(second), axes.top + PANEL + 16, str(second), "middle"))
    return parts


def panel(reports: list[Report], direction: str, top: float) -> list[str]:
    lines = [points(report, direction) for report in reports]
    seconds, millis = zip(*(point for line in lines for point in line), strict=True)
    low, high = math.floor(math.log10(min(millis))), math.floor(math.log10(max(millis))) + 1
    axes = Axes(top, min(seconds), max(seconds), low, high)
    parts = [text(LEFT, top - 8, f"p99 of each second's {direction}s, ms"), *grid(axes)]
    for report, line, color in zip(reports, lines, COLORS, strict=False):
        width = axes.x(report["jobs"][0]["everywhereSeconds"]) - axes.x(0)
        box = f'x="{axes.x(0):.1f}" y="{top}" width="{width:.1f}" height="{PANEL}"'
        parts.append(f'<rect {box} fill="{color}" opacity="0.12"/>')
        path = " ".join(f"{axes.x(x):.1f},{axes.y(y):.1f}" for x, y in line)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="2"/>')
    return parts


def draw(reports: dict[str, Report]) -> str:
    height = TOP + 2 * (PANEL + GAP)
    parts = [f'<rect width="{WIDTH}" height="{height}" fill="white"/>']
    for i, (name, report) in enumerate(reports.items()):
        label = f"{name}: live after {report['jobs'][0]['liveSeconds']:.1f} s"
        parts.append(text(LEFT + 250 * (i % 3), 22 + 16 * (i // 3), label, color=COLORS[i]))
    for i, direction in enumerate(("read", "write")):
        parts += panel(list(reports.values()), direction, TOP + i * (PANEL + GAP))
    caption = "Seconds since the build began. Shaded: until every member has the index."
    parts.append(text(WIDTH / 2, height - 12, caption, "middle"))
    style = f'viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="13"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {style}>', *parts, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, help="each is labelled by its file's name")
    paths = parser.parse_args().reports
    if len(paths) > len(COLORS):
        parser.error(f"give at most {len(COLORS)} reports")
    print(draw({path.stem: json.loads(path.read_text()) for path in paths}), end="")


if __name__ == "__main__":
    main()
